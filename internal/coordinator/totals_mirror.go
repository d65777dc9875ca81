package coordinator

// Each coordinator merges the others' stored totals into its own. So a standby has all that the
// active one has fetched, and one that starts on an empty disk gets them back whatever its role.

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net/http"

	"github.com/fernway/treetop/internal/coordinator/mirror"
	"github.com/fernway/treetop/internal/coordinator/totals"
	"github.com/fernway/treetop/internal/transport/httpapi"
)

// Only other coordinators can reach these.
const totalsHeadsPath, totalsRecordPath = "/v1/totals/heads", "/v1/totals/record"

// A totalsListing has a coordinator's records after so many Writes. Whoever names that number gets no Heads.
type totalsListing struct {
	Writes uint64
	Heads  []totals.RecordHead
}

func (n *Node) serveTotalsHeads(w http.ResponseWriter, r *http.Request) (err error) {
	listing := totalsListing{Writes: n.totals.Writes()}
	if r.URL.RawQuery != fmt.Sprint(listing.Writes) {
		listing.Heads, err = n.totals.Heads(0)
	}
	if err != nil {
		return err
	}
	return httpapi.WriteJSON(w, listing)
}

func (n *Node) serveTotalsRecord(w http.ResponseWriter, r *http.Request) error {
	var p totals.Period
	if _, err := fmt.Sscanf(r.URL.RawQuery, "%d,%d,%d", &p.Kind, &p.Since, &p.Until); err != nil {
		return httpapi.Problemf(http.StatusBadRequest, "name a period: %v", err)
	}
	record, err := n.totals.Get(p, nil)
	if err == nil {
		_, err = w.Write(record.Encode())
	}
	return err
}

// pulled is what has been merged of another coordinator's store.
type pulled struct {
	// writes is that of the last listing that was merged in full, or empty.
	writes    string
	checksums map[totals.Period]uint64
}

// pullFromOthers returns only this coordinator's own failures. What another cannot give now, it is asked for next time.
func (k *totalsKeeper) pullFromOthers(ctx context.Context) (err error) {
	if k.peers == nil {
		return nil
	}
	routes := k.peers.ToOthers()
	maps.DeleteFunc(k.pulled, func(id string, _ *pulled) bool {
		_, isThere := routes[id]
		return !isThere || k.totals.HasDamage()
	})
	for id, route := range routes {
		if k.pulled[id] == nil {
			k.pulled[id] = &pulled{checksums: map[totals.Period]uint64{}}
		}
		err = cmp.Or(err, k.pull(ctx, route, k.pulled[id]))
	}
	return err
}

func (k *totalsKeeper) pull(ctx context.Context, route mirror.Route, had *pulled) error {
	var theirs totalsListing
	if json.Unmarshal(getFrom(ctx, route, totalsHeadsPath+"?"+had.writes), &theirs) != nil || had.writes == fmt.Sprint(theirs.Writes) {
		return nil
	}
	heads, err := k.totals.Heads(0)
	if err != nil {
		return err
	}
	own := map[totals.Period]uint64{}
	for _, h := range heads {
		own[h.Period] = h.Checksum
	}
	for _, h := range theirs.Heads {
		if own[h.Period] == h.Checksum || had.checksums[h.Period] == h.Checksum {
			continue
		}
		record, err := totals.Decode(h.Period, getFrom(ctx, route, fmt.Sprintf("%s?%d,%d,%d", totalsRecordPath, h.Kind, h.Since, h.Until)), nil)
		if err != nil {
			return nil
		}
		if _, err := k.totals.Add(record); err != nil {
			return err
		}
		had.checksums[h.Period] = h.Checksum
	}
	had.writes = fmt.Sprint(theirs.Writes)
	return nil
}

// getFrom returns another coordinator's reply, or nil.
func getFrom(ctx context.Context, route mirror.Route, path string) []byte {
	reply, err := route.Forward(ctx, path, nil)
	if err != nil {
		return nil
	}
	defer reply.Body.Close()
	body, err := io.ReadAll(io.LimitReader(reply.Body, totals.MaxRecordBytes))
	if err != nil || reply.StatusCode != http.StatusOK {
		return nil
	}
	return body
}
