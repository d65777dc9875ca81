package bench

import (
	"bytes"
	"cmp"
	"context"
	"crypto/subtle"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/fernway/treetop/internal/lab/oracle"
)

// Serve runs one host's part of a fleet for a benchmark on another, until ctx ends or the benchmark stops it.
func Serve(ctx context.Context, setup Setup, listen string, log io.Writer) error {
	host, err := StartHost(ctx, setup, log)
	if err != nil {
		return err
	}
	defer host.Stop()
	listener, err := net.Listen("tcp", listen)
	if err != nil {
		return err
	}
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	server := &http.Server{Handler: host.handler(stop), ReadHeaderTimeout: time.Minute}
	defer server.Close()
	failed := make(chan error, 1)
	go func() { failed <- server.Serve(listener) }()
	fmt.Fprintf(log, "Ready at %s.\n", listener.Addr())
	select {
	case err := <-failed:
		return err
	case <-ctx.Done():
		// The benchmark is to get the reply to its stop. Close ends whatever takes longer.
		grace, cancel := context.WithTimeout(context.WithoutCancel(ctx), time.Second)
		defer cancel()
		_ = server.Shutdown(grace)
		return nil
	}
}

// handler lets anyone read the host's meters and ledger. Setting its faults, or stopping it, needs the fleet's token.
func (h *Host) handler(stop func()) http.Handler {
	mux := http.NewServeMux()
	change := func(path string, do func(context.Context, Conditions) error) {
		mux.HandleFunc("POST "+path, func(w http.ResponseWriter, r *http.Request) {
			if subtle.ConstantTimeCompare([]byte(r.Header.Get("Authorization")), []byte("Bearer "+h.fleet.Access.Token)) != 1 {
				http.Error(w, "the token is not this fleet's: give every host the same --pki", http.StatusUnauthorized)
				return
			}
			var c Conditions
			err := json.NewDecoder(r.Body).Decode(&c)
			if err := cmp.Or(err, c.validate()); err != nil {
				http.Error(w, err.Error(), http.StatusBadRequest)
			} else if err := do(r.Context(), c); err != nil {
				http.Error(w, err.Error(), http.StatusInternalServerError)
			}
		})
	}
	change("/mend", h.mend)
	change("/inflict", h.inflict)
	change("/stop", func(context.Context, Conditions) error {
		stop()
		return nil
	})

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

// A slice is the URL of another host's handler.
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
	body, err := request(ctx, patience, func(ctx context.Context) (*http.Request, error) {
		return http.NewRequestWithContext(ctx, http.MethodGet, url(), nil)
	})
	if err == nil {
		err = json.Unmarshal(body, &reply)
	}
	return reply, err
}

// A sliceControl is a slice, and the token with which to change it.
type sliceControl struct {
	slice
	token string
}

func (s sliceControl) mend(ctx context.Context, next Conditions) error {
	return s.post(ctx, "/mend", next)
}

func (s sliceControl) inflict(ctx context.Context, c Conditions) error {
	return s.post(ctx, "/inflict", c)
}

func (s sliceControl) post(ctx context.Context, path string, c Conditions) error {
	body, err := json.Marshal(c)
	if err != nil {
		return err
	}
	_, err = request(ctx, restartPatience, func(ctx context.Context) (*http.Request, error) {
		r, err := http.NewRequestWithContext(ctx, http.MethodPost, string(s.slice)+path, bytes.NewReader(body))
		if err == nil {
			r.Header.Set("Authorization", "Bearer "+s.token)
		}
		return r, err
	})
	return err
}

// request sends a request to a slice, again each second while there is no reply, and returns the reply's body.
func request(ctx context.Context, patience time.Duration, build func(context.Context) (*http.Request, error)) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for {
		r, err := build(ctx)
		if err != nil {
			return nil, err
		}
		response, err := http.DefaultClient.Do(r)
		if err != nil {
			if sleepUntil(ctx, time.Now().Add(time.Second)) {
				continue
			}
			return nil, err
		}
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		if response.StatusCode != http.StatusOK {
			return nil, fmt.Errorf("the slice at %s: %s: %.200s", r.URL, response.Status, body)
		}
		return body, err
	}
}
