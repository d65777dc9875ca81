package mirror

import (
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
)

// The coordinator that was asked has judged the asker's rights by the query, so the other must read the same one.
func TestAForwardedQueryArrivesUnchanged(t *testing.T) {
	t.Parallel()
	other := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { _, _ = io.WriteString(w, r.URL.RawQuery) }))
	defer other.Close()
	g, _ := standingBy()
	g.http = &http.Client{Transport: roundTripper(func(r *http.Request) (*http.Response, error) {
		r.URL.Scheme, r.URL.Host = "http", other.Listener.Addr().String()
		return other.Client().Transport.RoundTrip(r)
	})}
	for _, query := range []string{"", "of=client#", "prefix=/a#b&k=1", "prefix=/a?b%23", "prefix=%zz;", "prefix=/é"} {
		reply, err := g.Route().Forward(t.Context(), "/v1/top?"+query, Asker{})
		if err != nil {
			t.Fatal(err)
		}
		got, err := io.ReadAll(reply.Body)
		_ = reply.Body.Close()
		if err != nil || string(got) != query {
			t.Errorf("%q arrived as %q: %v", query, got, err)
		}
	}
}

type roundTripper func(*http.Request) (*http.Response, error)

func (f roundTripper) RoundTrip(r *http.Request) (*http.Response, error) { return f(r) }
