package check

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fernway/treetop/client"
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
		killedAt    time.Duration
		wait, extra time.Duration
	}{
		"part of a wait":  {"/v1/top", io.EOF, took, 45 * time.Second, took},
		"a whole wait":    {"/v1/top", io.EOF, took, 3 * time.Second, 3 * time.Second},
		"no wait":         {"/v1/top", io.EOF, took, 0, 0},
		"no kill":         {"/v1/top", io.EOF, time.Hour, 45 * time.Second, 0},
		"an earlier kill": {"/v1/top", io.EOF, -time.Second, 45 * time.Second, 0},
		"a refusal":       {"/v1/top", nil, took, 45 * time.Second, 0},
		"a probe":         {"/readyz", io.EOF, took, 45 * time.Second, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			sent := time.Now()
			ctx, cancel := withPatience(t.Context(), c.wait)
			defer cancel()
			kills := func(string) int64 {
				if time.Since(sent) < c.killedAt {
					return 0
				}
				return 1
			}
			response, err := failingOver{endsAfter{took, c.err}, kills}.RoundTrip(httptest.NewRequestWithContext(ctx, http.MethodGet, c.path, nil))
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

func TestAQuestionThatIsOpenWhenTheFaultsEndIsRecorded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const took = time.Minute
		c, err := client.New(client.Config{Servers: []string{"http://coordinator"}, Transport: endsAfter{took, io.EOF}, Patience: patience})
		if err != nil {
			t.Fatal(err)
		}
		r := &checkRun{record: &Record{}, coordinators: []*server{{}}, clients: map[int]*client.Client{0: c}}
		faults, cancel := context.WithTimeout(t.Context(), took/2)
		defer cancel()
		r.keepScraping(faults, t.Context(), r.random("scraper", 0))
		if got := r.record.Exchanges; len(got) != 1 || got[0].Failure == "" {
			t.Errorf("the record has %v, and not one question that failed", got)
		}
		time.Sleep(took) // for the client's last probe
	})
}
