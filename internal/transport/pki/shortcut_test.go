package pki

import (
	"crypto/tls"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fernway/treetop/internal/lab/testkit/tier"
)

func TestAHandshakeCarriesOnlyTheAuthoritiesThatABranchLacks(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const rotations = 7
		dir := t.TempDir()
		authority := must(Init(dir))
		var branches []*Identity
		for range rotations {
			branches = append(branches, copyOf(t, must(authority.Issue("b0", time.Hour))))
			authority = must(Rotate(dir, false))
		}
		branches = append(branches, branch(authority, "b0", time.Hour))
		hq := must(Load(authority.Path(Coordinator)))
		want := func(what string, server *tls.Config, name string, authorities int) {
			t.Helper()
			if got := len(must(server.GetCertificate(&tls.ClientHelloInfo{ServerName: name})).Certificate) - 1; got != authorities {
				t.Errorf("%s is sent %d authorities, want %d", what, got, authorities)
			}
		}
		want("another fleet", hq.ApplicationTLS(), branch(must(Init(t.TempDir())), "b0", time.Hour).ServerName(), 0)
		for had, b := range branches {
			want("a dial", must(hq.ServerTLS()), must(b.ClientTLS()).ServerName, rotations-had)
			want("a renewal", hq.ApplicationTLS(), b.Renewal().TLS.ServerName, rotations-had+1)
			joining := must(Joining{Name: "b1", Path: filepath.Join(t.TempDir(), "b1.pem"), Pin: b.Pin(), Invitation: "1"}.Application())
			want("a join", hq.ApplicationTLS(), joining.TLS.ServerName, rotations-had+1)
			must(handshake(hq.ApplicationTLS(), joining.TLS))
			must(0, renew(b, hq, ""))
			must(0, connect(b, hq))
		}
	})
}

func TestAHandshakeFitsASlowLinksQueueAfterAnyNumberOfRotations(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const rotations, queue = 100, 128_000 / 8 / 2
		dir := t.TempDir()
		authority, branches := must(Init(dir)), map[int]*Identity{}
		for missed := rotations; missed > 0; missed-- {
			if missed == rotations || missed <= longestWalk+1 {
				branches[missed] = copyOf(t, must(authority.Issue("b0", time.Hour)))
			}
			authority = must(Rotate(dir, false))
		}
		hq := must(Load(authority.Path(Coordinator)))
		for missed, b := range branches {
			pair := must(must(hq.ServerTLS()).GetCertificate(&tls.ClientHelloInfo{ServerName: b.ServerName()}))
			if size := len(slices.Concat(pair.Certificate...)); size > queue {
				t.Errorf("after %d rotations the certificates take %d bytes, and 0.5 s at 128 Kb/s hold %d", missed, size, queue)
			}
			joining := Joining{Name: "b1", Path: filepath.Join(t.TempDir(), "b1.pem"), Pin: b.Pin(), Invitation: "1"}
			must(handshake(hq.ApplicationTLS(), must(joining.Application()).TLS))
			must(0, renew(b, hq, ""))
			must(0, connect(b, hq))
			if b.Pin() != hq.Pin() {
				t.Errorf("after %d rotations the branch trusts %s, and not %s", missed, b.Pin(), hq.Pin())
			}
		}
	})
}
