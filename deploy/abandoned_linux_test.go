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

// The fetch adds to no counter, so its batch has nothing but the mark.
func TestALoneFetchThatIsLeftBeforeItsStatusLeavesTheOriginsPartlyCounted(t *testing.T) {
	t.Parallel()
	silent, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer silent.Close()
	s := newShop(t, "nginx")
	s.changeSettings("location / {", "location /waits { proxy_cache off; proxy_pass http://"+silent.Addr().String()+"; } location / {")
	s.open()
	s.expectCounted(s.serve("before", 10))
	conn, err := net.Dial("tcp", s.address())
	s.must(err)
	fmt.Fprint(conn, "GET http://shop.example/waits HTTP/1.0\r\n\r\n")
	s.awaitNoteOfRequest()
	conn.Close()
	eventually(t, func() error {
		answer, err := s.hq.Top(t.Context(), client.Question{By: "requests", Of: "origin"})
		if err == nil && len(answer.PartlyCounted) == 0 {
			err = fmt.Errorf("the answer is %+v", answer)
		}
		return err
	})
	s.expectMarked(false)
}
