package bench

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/fernway/treetop/internal/lab/oracle"
)

// Handler lets a benchmark on another host read this one's meters and ledger.
// Nothing that it serves changes a node.
func (h *Host) Handler() http.Handler {
	mux := http.NewServeMux()
	oracle.Serve(mux, h.ledger)
	serve := func(path string, get func(*http.Request) (any, error)) {
		mux.HandleFunc("GET "+path, func(w http.ResponseWriter, r *http.Request) {
			reply, err := get(r)
			if err == nil {
				w.Header().Set("Content-Type", "application/json")
				err = json.NewEncoder(w).Encode(reply)
			}
			if err != nil {
				http.Error(w, err.Error(), http.StatusBadRequest)
			}
		})
	}
	var measured atomic.Bool
	serve("/info", func(*http.Request) (any, error) {
		info := h.info
		info.Warm = measured.Load() && len(h.fleet.Coordinators) > 0
		return info, nil
	})
	serve("/wire", func(r *http.Request) (any, error) { return h.wire(r.Context()) })
	serve("/reading", func(r *http.Request) (any, error) {
		period, err := time.ParseDuration(r.FormValue("period"))
		if err != nil {
			return nil, err
		}
		measured.Store(true)
		return h.read(r.Context(), period)
	})
	return mux
}

// A slice is the URL of another host's Handler.
type slice string

const (
	// A slice serves only once it is loaded, and may have to start again after a power loss.
	loadPatience    = 30 * time.Minute
	restartPatience = 5 * time.Minute
)

func (s slice) info(ctx context.Context) (Info, error) {
	return fetch[Info](ctx, loadPatience, func() string { return string(s) + "/info" })
}

func (s slice) wire(ctx context.Context) (Wire, error) {
	return fetch[Wire](ctx, restartPatience, func() string { return string(s) + "/wire" })
}

func (s slice) read(ctx context.Context, period time.Duration) (Reading, error) {
	from := time.Now().Add(-period)
	return fetch[Reading](ctx, restartPatience, func() string { return fmt.Sprintf("%s/reading?period=%dms", s, time.Since(from).Milliseconds()) })
}

func fetch[T any](ctx context.Context, patience time.Duration, url func() string) (reply T, err error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for {
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, url(), nil)
		if err != nil {
			return reply, err
		}
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			if sleepUntil(ctx, time.Now().Add(time.Second)) {
				continue
			}
			return reply, err
		}
		defer response.Body.Close()
		if response.StatusCode != http.StatusOK {
			return reply, fmt.Errorf("%s: %s: is it a 'treetop lab slice'?", request.URL, response.Status)
		}
		return reply, json.NewDecoder(response.Body).Decode(&reply)
	}
}
