package httpapi

import (
	"context"
	"net/http"
	"time"

	"github.com/fernway/treetop/client"
)

// inTime makes a handler keep to the time at which its caller gives up. A closed connection shows that too, but may do so late.
func inTime(handler Handler) Handler {
	return func(w http.ResponseWriter, r *http.Request) error {
		text := r.Header.Get(client.DeadlineHeader)
		if text == "" {
			return handler(w, r)
		}
		deadline, err := time.Parse(time.RFC3339, text)
		if err != nil {
			return Problemf(http.StatusBadRequest, "%s must be a time in RFC 3339", client.DeadlineHeader)
		}
		ctx, cancel := context.WithDeadline(r.Context(), deadline)
		defer cancel()
		if ctx.Err() != nil {
			return Laterf(http.StatusServiceUnavailable, "nothing was done, since the call's deadline had passed by this node's clock: send it again, and check the clock of any proxy")
		}
		return handler(w, r.WithContext(context.WithValue(ctx, callersKey{}, r.Context())))
	}
}

type callersKey struct{}

// UntilHangUp returns a context that outlasts the call's deadline, for long work that has begun in time and can touch nothing newer.
func UntilHangUp(r *http.Request) context.Context {
	if callers, ok := r.Context().Value(callersKey{}).(context.Context); ok && r.Context().Err() == nil {
		return callers
	}
	return r.Context()
}
