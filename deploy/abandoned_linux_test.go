//go:build e2e

package deploy

import (
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/fernway/treetop/client"
)

const takenOfFilm = 100_000

// abandon has one client fetch a path that holds the film, and another take only its start.
func (s *shop) abandon(path string) {
	for _, n := range []int64{filmBytes, takenOfFilm} {
		conn, err := net.Dial("tcp", s.address())
		s.must(err)
		fmt.Fprint(conn, "GET "+path+" HTTP/1.1\r\nHost: shop.example\r\n\r\n")
		_, err = io.CopyN(io.Discard, conn, n)
		s.must(errors.Join(err, conn.Close()))
	}
}

func (s *shop) expectFilmSaved(least uint64, partly bool) {
	s.Helper()
	eventually(s.T, func() error {
		answer, err := s.hq.Top(s.Context(), client.Question{By: "bytes_saved", K: 1})
		if err != nil {
			return err
		}
		_, marked := answer.PartlyCounted["bytes_saved"]
		if len(answer.Items) != 1 || uint64(answer.Items[0].Lower) < least || answer.Items[0].Lower > filmBytes/2 || marked != partly {
			return fmt.Errorf("a client took %d bytes, and the savings are %+v, with %v partly counted", takenOfFilm, answer.Items, answer.PartlyCounted)
		}
		return nil
	})
}

func TestAnAbandonedDownloadSavesOnlyWhatVarnishSent(t *testing.T) {
	t.Parallel()
	s := newShop(t, "varnish")
	s.open()
	s.abandon("/film")
	s.expectFilmSaved(takenOfFilm/2, false)
}

func TestAVarnishThatHidesFailedWritesSavesOnlyWhatIsSure(t *testing.T) {
	t.Parallel()
	for name, open := range map[string]func(*testing.T) *shop{
		"its own log": func(t *testing.T) *shop { return following(t, "varnish", "") },
		"masked from the start": func(t *testing.T) *shop {
			s := newShop(t, "varnish")
			s.varnishFlags = " -p vsl_mask=-Debug"
			s.open()
			return s
		},
		"masked later": func(t *testing.T) *shop {
			s := newShop(t, "varnish")
			s.open()
			s.expectCounted(s.serve("before", 10))
			_, err := s.run(t.Context(), "varnishadm", "--", "param.set", "vsl_mask", "-Debug")
			s.must(err)
			return s
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := open(t)
			s.abandon("/film")
			s.expectFilmSaved(16<<10, true)
		})
	}
}

func TestAnAbandonedPartSavesOnlyWhatVarnishSent(t *testing.T) {
	t.Parallel()
	s := newShop(t, "varnish")
	pages := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		fmt.Fprintf(w, `<p><esi:include src="%s"/></p>`, strings.TrimPrefix(r.URL.Path, "/page"))
	}))
	defer pages.Close()
	s.write("/etc/varnish/default.vcl", fmt.Sprintf(`vcl 4.1; backend films { .host = "%s"; } backend pages { .host = "%s"; }
		sub vcl_recv { if (req.url != "/film") { set req.backend_hint = pages; } }
		sub vcl_backend_response { set beresp.do_esi = bereq.url != "/film"; }`, s.origin, pages.Listener.Addr()))
	s.open()
	s.abandon("/page/page/film")
	s.expectFilmSaved(takenOfFilm/2, false)
}
