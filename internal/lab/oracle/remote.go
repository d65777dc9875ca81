package oracle

import (
	"bytes"
	"context"
	"encoding/gob"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/fernway/treetop/internal/lab/workload"
)

// maxRequest is far above what thousands of answers need.
const maxRequest = 256 << 20

// Serve adds a ledger's methods to mux, under /ledger/. They change nothing,
// and tell only what follows from the workload and the times of acknowledgements.
func Serve(mux *http.ServeMux, l Ledger) {
	handle(mux, "clock", func(context.Context, bool) (time.Time, error) { return time.Now(), nil })
	handle(mux, "acknowledged", l.Acknowledged)
	handle(mux, "search", l.Search)
	handle(mux, "tally", l.Tally)
	handle(mux, "count", l.Count)
}

func handle[In, Out any](mux *http.ServeMux, name string, method func(context.Context, In) (Out, error)) {
	mux.HandleFunc("POST /ledger/"+name, func(w http.ResponseWriter, r *http.Request) {
		var in In
		if err := gob.NewDecoder(http.MaxBytesReader(w, r.Body, maxRequest)).Decode(&in); err != nil {
			http.Error(w, err.Error(), http.StatusBadRequest)
			return
		}
		out, err := method(r.Context(), in)
		if err == nil {
			err = gob.NewEncoder(w).Encode(out)
		}
		if err != nil {
			http.Error(w, err.Error(), http.StatusInternalServerError)
		}
	})
}

// A Remote is a Ledger that another host serves.
type Remote struct {
	url      string
	branches []int
}

// NewRemote returns the ledger of these branches that is served at url.
func NewRemote(url string, branches []int) *Remote { return &Remote{url, branches} }

// Branches implements Ledger.
func (r *Remote) Branches() []int { return r.branches }

// clockDrift allows for two hosts' clocks running apart since a question was asked.
const clockDrift = 20 * time.Millisecond

// Acknowledged implements Ledger. The other host reads its clock before the
// reply arrives here, so each reading gives a least value for how far that
// clock is ahead of ours. Times are shifted by the best such value.
func (r *Remote) Acknowledged(ctx context.Context, times []time.Time) ([][]uint64, error) {
	var ahead time.Duration
	for i := range 4 {
		theirs, err := call[time.Time](ctx, r.url, "clock", true)
		if err != nil {
			return nil, err
		}
		if least := time.Until(theirs); i == 0 || least > ahead {
			ahead = least
		}
	}
	shifted := make([]time.Time, len(times))
	for i, t := range times {
		shifted[i] = t.Add(ahead - clockDrift)
	}
	return call[[][]uint64](ctx, r.url, "acknowledged", shifted)
}

// Search implements Ledger.
func (r *Remote) Search(ctx context.Context, searches []Search) ([][]workload.Item, error) {
	return call[[][]workload.Item](ctx, r.url, "search", searches)
}

// Tally implements Ledger.
func (r *Remote) Tally(ctx context.Context, tallies []Tally) ([]Totals, error) {
	return call[[]Totals](ctx, r.url, "tally", tallies)
}

// Count implements Ledger.
func (r *Remote) Count(ctx context.Context, censuses []Census) ([][]Count, error) {
	return call[[][]Count](ctx, r.url, "count", censuses)
}

// hostPatience is how long a host that has lost power may take to serve again.
const hostPatience = 5 * time.Minute

func call[Out any](ctx context.Context, url, name string, in any) (out Out, err error) {
	var body bytes.Buffer
	if err := gob.NewEncoder(&body).Encode(in); err != nil {
		return out, err
	}
	for giveUp := time.Now().Add(hostPatience); ; time.Sleep(time.Second) {
		request, err := http.NewRequestWithContext(ctx, http.MethodPost, url+"/ledger/"+name, bytes.NewReader(body.Bytes()))
		if err != nil {
			return out, err
		}
		response, err := http.DefaultClient.Do(request)
		if err != nil && ctx.Err() == nil && time.Now().Before(giveUp) {
			continue
		} else if err != nil {
			return out, err
		}
		defer response.Body.Close()
		if response.StatusCode != http.StatusOK {
			detail, _ := io.ReadAll(response.Body)
			return out, fmt.Errorf("the ledger at %s: %s: %s", url, response.Status, detail)
		}
		if err := gob.NewDecoder(response.Body).Decode(&out); err != nil {
			return out, fmt.Errorf("the ledger at %s: %w", url, err)
		}
		return out, nil
	}
}
