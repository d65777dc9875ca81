package doctor

import (
	"crypto/x509"
	"encoding/pem"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
)

func expect(t *testing.T, f Finding, level Level, text string) {
	t.Helper()
	if f.Level != level || !strings.Contains(f.Found+f.Advice, text) || (f.Advice == "") != (level == OK) {
		t.Errorf("found %+v, want %s and %q", f, level, text)
	}
}

func TestCertificateDates(t *testing.T) {
	lasting := func(from, to int) Finding {
		return checkDates("identity", &x509.Certificate{NotBefore: time.Now().AddDate(0, 0, from), NotAfter: time.Now().AddDate(0, 0, to)}, "Renew it.")
	}
	expect(t, lasting(-10, 700), OK, "lasts until")
	expect(t, lasting(-1, 6), OK, "lasts until")
	expect(t, lasting(-700, 10), Warning, "Renew it.")
	expect(t, lasting(-700, -1), Problem, "expired")
	expect(t, lasting(1, 700), Problem, "clock is probably slow")
}

func TestDisks(t *testing.T) {
	expect(t, judgeDisk("/data", 5e9, false, false), OK, "5.0 GB")
	expect(t, judgeDisk("/data", 5e8, false, false), Warning, "Make room")
	expect(t, judgeDisk("/data", 0, false, false), Problem, "Make room")
	expect(t, judgeDisk("/data", 5e9, true, false), Problem, "no more files")
	expect(t, judgeDisk("/data", 5e9, false, true), Problem, "read-only")
}

func TestABranchThatIsBehindOrNotFed(t *testing.T) {
	s := state{Behind: true, Coordinators: new(1), Feeds: []client.Feed{{Name: "squid", SilentSeconds: 90}}}
	findings := s.findings(2)
	expect(t, findings[0], Problem, "accept-loss")
	expect(t, findings[1], Warning, "1 of 2")
	expect(t, findings[2], Problem, "retire-feed squid")
}

// The node's certificate is for its public name, and the doctor calls it on loopback.
func TestANodeWithHTTPS(t *testing.T) {
	server := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, "{}") }))
	defer server.Close()
	node := Node{Listen: strings.TrimPrefix(server.Listener.Addr().String(), "127.0.0.1"), TLSCert: filepath.Join(t.TempDir(), "hq.crt")}
	findingsWith := func(der []byte) []Finding {
		if err := os.WriteFile(node.TLSCert, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der}), 0o600); err != nil {
			t.Fatal(err)
		}
		_, findings := checkRunning(t.Context(), node)
		return findings
	}
	der := append([]byte(nil), server.Certificate().Raw...)
	expect(t, findingsWith(der)[1], OK, "ready")
	der[len(der)-1]++ // in its signature
	expect(t, findingsWith(der)[1], Problem, "not the one in its file")
}

func TestACoordinatorWithoutItsStoreFails(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, `{"status":"unverified"}`) }))
	defer server.Close()
	_, findings := checkRunning(t.Context(), Node{Listen: server.Listener.Addr().String()})
	expect(t, findings[0], Problem, "the fleet's store")
}
