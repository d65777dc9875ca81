package check

import (
	"bytes"
	"context"
	"net/http"
	"slices"
	"strings"
)

// outdatedText is in the refusals of a coordinator that knows its roster to be old.
const outdatedText = "roster or revocations are out of date"

// acceptRoster does what such a coordinator advises once its store is lost, and records the roster that is then in force as an edit.
func (r *checkRun) acceptRoster(ctx context.Context, c int) {
	if !r.beyondRecall(ctx) {
		return
	}
	sent := now()
	accepted, err := r.clients[c].AcceptRoster(ctx, "the store was lost")
	var text []byte
	var version int64
	if err == nil {
		text, version, err = r.clients[c].Roster(ctx)
	}
	for shift := range 2 {
		edit := &Edit{Coordinator: c, Shift: shift, Sent: sent, Received: now()}
		if err == nil && version == accepted.Version {
			edit.Version = version
			if !r.hasShift(text, shift) {
				continue
			}
		}
		r.write(func(record *Record) { record.Edits = append(record.Edits, edit) })
	}
}

// beyondRecall reports whether the store has lost its disk, and every coordinator knows that.
// Each has then offered its copy, so the acceptance must lose nothing that any of them has.
func (r *checkRun) beyondRecall(ctx context.Context) bool {
	var lost bool
	r.write(func(record *Record) {
		lost = slices.ContainsFunc(record.Faults, func(f *Fault) bool {
			return node{f.Part, f.Index} == record.keeper() && (f.Kind == wipe || f.Kind == rollBack)
		})
	})
	return lost && !slices.ContainsFunc(r.fleet.CoordinatorURLs, func(url string) bool {
		_, reply := r.call(ctx, http.MethodGet, url+"/readyz", "", "")
		return !bytes.Contains(reply, []byte(outdatedText))
	})
}

// keeper is the node whose disk is the store.
func (r *Record) keeper() node {
	if r.Coordinators == 1 {
		return node{coordinatorPart, 0}
	}
	return node{etcdPart, 0}
}

func (r *checkRun) hasShift(text []byte, shift int) bool {
	for i, s := range r.sites {
		_, row, _ := strings.Cut(string(text), "\n"+s.Name+",")
		row, _, _ = strings.Cut(row, "\n")
		if !strings.HasSuffix(row, ","+region(i, len(r.sites), shift)) {
			return false
		}
	}
	return true
}
