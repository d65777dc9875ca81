package client

import (
	"io"
	"net/http"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

// An outage is a server that fails until some time: first with one error, and then by refusing connections.
type outage struct {
	first error
	until time.Time
}

func (o *outage) RoundTrip(*http.Request) (*http.Response, error) {
	if err := o.first; time.Now().Before(o.until) {
		o.first = syscall.ECONNREFUSED
		return nil, err
	}
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader("{}"))}, nil
}

func askDuring(t *testing.T, first error, lasts, patience time.Duration) (took time.Duration, err error) {
	began := time.Now()
	c, err := New(Config{Servers: []string{"http://hq"}, Transport: &outage{first, began.Add(lasts)}, Patience: patience})
	if err != nil {
		t.Fatal(err)
	}
	_, err = get[Answer](t.Context(), c, "/v1/top", nil)
	return time.Since(began), err
}

func TestAQuestionOutlastsARestartOfItsOnlyCoordinator(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, first := range []error{syscall.ECONNREFUSED, syscall.ECONNRESET, syscall.EHOSTUNREACH, syscall.ENETUNREACH, io.EOF} {
			if _, err := askDuring(t, first, 12*time.Second, 0); err != nil {
				t.Errorf("after %v: %v", first, err)
			}
		}
	})
}

func TestALongPatienceIsNotSpentOnACoordinatorThatIsDown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, patience := range []time.Duration{time.Second, 10 * time.Minute} {
			if took, err := askDuring(t, io.EOF, time.Hour, patience); err == nil || took > min(patience, DefaultPatience)+longestPause/4 {
				t.Errorf("with a patience of %v it got %v after %v", patience, err, took)
			}
		}
	})
}
