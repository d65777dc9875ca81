package check

import (
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"
)

// endsAfter ends each request after some time, with err or else a 503.
type endsAfter struct {
	took time.Duration
	err  error
}

func (e endsAfter) RoundTrip(*http.Request) (*http.Response, error) {
	time.Sleep(e.took)
	if e.err != nil {
		return nil, e.err
	}
	return &http.Response{StatusCode: http.StatusServiceUnavailable, Body: http.NoBody}, nil
}

func TestOnlyAWaitThatDiedWithItsCoordinatorIsNotCounted(t *testing.T) {
	const took = 20 * time.Second
	for name, c := range map[string]struct {
		path        string
		err         error
		wait, extra time.Duration
	}{
		"part of a wait": {"/v1/top", io.EOF, 45 * time.Second, took},
		"a whole wait":   {"/v1/top", io.EOF, 3 * time.Second, 3 * time.Second},
		"no wait":        {"/v1/top", io.EOF, 0, 0},
		"a refusal":      {"/v1/top", nil, 45 * time.Second, 0},
		"a probe":        {"/readyz", io.EOF, 45 * time.Second, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			sent := time.Now()
			ctx, cancel := withPatience(t.Context(), c.wait)
			defer cancel()
			response, err := failingOver{endsAfter{took, c.err}}.RoundTrip(httptest.NewRequestWithContext(ctx, http.MethodGet, c.path, nil))
			if err == nil {
				defer response.Body.Close()
			}
			<-ctx.Done()
			if got := time.Since(sent); got != patience+c.extra {
				t.Errorf("%s: the question was given up after %v, not %v", name, got, patience+c.extra)
			}
		})
	}
}
