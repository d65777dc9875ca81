package engine

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/fernway/treetop/internal/coordinator/schedule"
	"github.com/fernway/treetop/internal/core/report"
)

// Views passes an engine's views to other coordinators, and takes theirs. The engine must have loaded its files.
type Views struct{ e *Engine }

// Views returns the engine's side of the mirror.
func (e *Engine) Views() Views { return Views{e} }

// wanted is what a coordinator can read, and which catalogues it lacks.
type wanted struct {
	Views, Bases string
	Catalogues   []int
}

// viewsFormat must be the same at two coordinators for either to read the other's guesses.
func (e *Engine) viewsFormat() string { return fmt.Sprintf("%s %q", savedFormat, e.config.Counters) }

// Wanted returns what another coordinator's Sender is to be told.
func (v Views) Wanted() string {
	w := wanted{Views: v.e.viewsFormat(), Bases: report.BasesFormat}
	v.e.locked(func(time.Time) { w.Catalogues = v.e.scheduler.LackedCatalogues() })
	text, _ := json.Marshal(w) // it has only numbers and strings
	return string(text)
}

// Sender returns a function that gives the next view that another coordinator lacks. A release that cannot read the bases gets the guesses.
func (v Views) Sender(text string) (next func() (write func(io.Writer) error), _ error) {
	var w wanted
	if json.Unmarshal([]byte(text), &w) != nil || w.Views != v.e.viewsFormat() {
		return nil, errors.New("the two have other counters, or releases that write views differently")
	}
	var cursor *schedule.MirrorCursor
	v.e.locked(func(time.Time) { cursor = v.e.scheduler.NewMirrorCursor(w.Bases == report.BasesFormat, w.Catalogues) })
	return func() (write func(io.Writer) error) {
		v.e.locked(func(time.Time) { write = v.e.scheduler.NextToMirror(cursor) })
		return write
	}, nil
}

// Adopt reads one view or catalogue from a Sender.
func (v Views) Adopt(from *bufio.Reader) error {
	e := v.e
	m, err := schedule.ReadMirrored(from, e.config.Secret, len(e.config.Counters), func(names []string) (numbers []int) {
		e.locked(func(time.Time) { numbers = e.scheduler.Numbers(names) })
		return numbers
	})
	if err == nil {
		e.locked(func(now time.Time) { e.scheduler.Adopt(now, m) })
	}
	return err
}

// HeadsFor returns what writes the heads that have changed since some number, or nil, and the number to give next time.
func (v Views) HeadsFor(peer string, since uint64) (write func(io.Writer) error, upTo uint64) {
	v.e.locked(func(time.Time) { write, upTo = v.e.scheduler.HeadsFor(peer, since) })
	return write, upTo
}

// AdoptHeads takes what a peer's HeadsFor has written.
func (v Views) AdoptHeads(peer string, heads []byte) (err error) {
	v.e.locked(func(now time.Time) { err = v.e.scheduler.AdoptHeads(now, peer, heads) })
	return err
}

// SaveHeads returns nil once a kill or a power cut cannot undo those.
func (v Views) SaveHeads(ctx context.Context) error { return v.e.saveHeads(ctx) }

// SetStandby says whether another coordinator takes the questions.
func (v Views) SetStandby(standby bool) {
	v.e.locked(func(time.Time) { v.e.scheduler.SetStandby(standby) })
}

// So many branches are never all quiet for lineSilence, unless the coordinator's own line is cut.
// It takes several times as long to give up on each of them.
const manyBranches, lineSilence = 32, 1200 * time.Millisecond

// Reached returns how many branches the engine can ask, and how many the roster has.
func (e *Engine) Reached() (reached, of int) {
	e.observeChanges()
	e.locked(func(time.Time) { reached, of = e.scheduler.Reached() })
	if reached >= manyBranches && !e.config.Fleet.HasHeardSince(time.Now().Add(-lineSilence)) {
		return 0, of
	}
	return reached, of
}
