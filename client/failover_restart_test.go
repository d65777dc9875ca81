package client

import (
	"io"
	"net/http"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/testkit/knownbug"
)

// downUntil is a server that refuses connections until some time.
type downUntil time.Time

func (d downUntil) RoundTrip(*http.Request) (*http.Response, error) {
	if time.Now().Before(time.Time(d)) {
		return nil, syscall.ECONNREFUSED
	}
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader("{}"))}, nil
}

func TestAQuestionOutlastsARestartOfItsOnlyCoordinator(t *testing.T) {
	if knownbug.Open(t, 2164, "connection refused") {
		return
	}
	c, err := New(Config{Servers: []string{"http://hq"}, Transport: downUntil(time.Now().Add(5 * time.Second))})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	if _, err := get[Answer](t.Context(), c, "/v1/top", nil); err != nil {
		t.Error(err)
	}
}
