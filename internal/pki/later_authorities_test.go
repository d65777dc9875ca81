package pki

import (
	"crypto/tls"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"
)

// Bug 407.
func TestAHandshakeCarriesOnlyTheAuthoritiesThatABranchLacks(t *testing.T) {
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
		want("a dial of an earlier build", must(hq.ServerTLS()), serverName, rotations)
		want("an application of an earlier build", hq.ApplicationTLS(), serverName, rotations+1)
		want("another fleet", hq.ApplicationTLS(), branch(must(Init(t.TempDir())), "b0", time.Hour).ServerName(), 0)
		for had, b := range branches {
			want("a dial", must(hq.ServerTLS()), must(b.ClientTLS()).ServerName, rotations-had)
			want("a renewal", hq.ApplicationTLS(), b.Renewal().TLS.ServerName, max(rotations-had, usualEarlier)+1)
			joining := must(Joining{Name: "b1", Path: filepath.Join(t.TempDir(), "b1.pem"), Pin: b.Pin(), Invitation: "1"}.Application())
			want("a join", hq.ApplicationTLS(), joining.TLS.ServerName, max(rotations-had, usualEarlier)+1)
			must(handshake(hq.ApplicationTLS(), joining.TLS))
			must(0, renew(b, hq, ""))
			must(0, connect(b, hq))
		}
	})
}
