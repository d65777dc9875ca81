package enrol

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/link"
	"github.com/fernway/treetop/internal/pki"
	"github.com/fernway/treetop/internal/roster"
)

type noAudit struct{}

func (noAudit) Audit(string, ...any)         {}
func (noAudit) AuditStranger(_, _, _ string) {}

func rotated(t *testing.T, rotations int) *pki.Authority {
	dir := t.TempDir()
	authority := got(pki.Init(dir))
	for range rotations {
		authority = got(pki.Rotate(dir, false))
	}
	return authority
}

// earlierIn returns how many earlier authorities a bundle has, and its other blocks, which are what an early build wrote.
func earlierIn(path string) (count int, others []byte) {
	for block, rest := pem.Decode(got(os.ReadFile(path))); block != nil; block, rest = pem.Decode(rest) {
		if block.Type == "TREETOP EARLIER AUTHORITY" {
			count++
		} else {
			others = append(others, pem.EncodeToMemory(block)...)
		}
	}
	return count, others
}

// Bug 297.
func TestAGrantBringsTheAuthoritiesThatABranchLacks(t *testing.T) {
	t.Parallel()
	name := strings.Repeat("b", 64)
	store := got(roster.OpenBolt(filepath.Join(t.TempDir(), roster.BoltFile)))
	defer store.Close()
	desk := &Desk{
		Identity: got(pki.Load(rotated(t, 20).Path(pki.Coordinator))), Ledger: roster.NewLedger(store, slog.New(slog.DiscardHandler)),
		Ready: func() bool { return true }, AwaitWitnesses: func(context.Context) error { return nil }, Audit: noAudit{}, Lifetime: time.Hour,
	}
	got(desk.Ledger.SetRoster(t.Context(), got(roster.Parse([]byte("name,kbps\n"+name+",1\n"))), client.RosterEdit{}))
	l := got(link.Listen("127.0.0.1:0", link.ListenConfig{
		Identity: desk.Identity, Applications: desk.Answer, Admit: func(string, *x509.Certificate) (int, error) { return 0, errNotListed },
	}))
	defer l.Close()
	addr, path := l.Addr().String(), filepath.Join(t.TempDir(), "branch.pem")

	got(Join(t.Context(), got(desk.Invite(t.Context(), name, time.Now().Add(time.Hour))), []string{addr}, path))
	count, bare := earlierIn(path)
	if count != 15 {
		t.Errorf("a join brings %d earlier authorities, want 15", count)
	}
	got(0, os.WriteFile(path, bare, 0o600))
	renew := func() (replyBytes int) {
		send := func(ctx context.Context, addr string, config *tls.Config, body []byte) ([]byte, error) {
			body, err := link.Apply(ctx, addr, config, body)
			replyBytes = len(body)
			return body, err
		}
		got(apply(t.Context(), addr, send, got(pki.Load(path)).Renewal(), request{}))
		if count, _ := earlierIn(path); count != 15 {
			t.Errorf("a renewal leaves %d earlier authorities, want 15", count)
		}
		return replyBytes
	}
	renew()
	// Its request is now that of an earlier build, which reads 4 KB.
	if replyBytes := renew(); replyBytes > 4<<10 {
		t.Errorf("a branch that lacks nothing is sent %d bytes", replyBytes)
	}
}

// Bug 297. Otherwise it would be a poor witness for as long as a year.
func TestOnlyABranchThatLacksAuthoritiesRenewsSoonAfterItsStart(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		rotations    int
		bare, renews bool
	}{{0, true, false}, {2, false, false}, {20, false, false}, {2, true, true}} {
		synctest.Test(t, func(t *testing.T) {
			path := got(rotated(t, test.rotations).Issue("b0", pki.DefaultLifetime))
			if _, bare := earlierIn(path); test.bare {
				got(0, os.WriteFile(path, bare, 0o600))
			}
			ctx, stop := context.WithTimeout(t.Context(), 3*time.Minute)
			defer stop()
			var log strings.Builder
			KeepRenewed(ctx, got(pki.Load(path)), []string{"no port"}, func(string) {}, slog.New(slog.NewTextHandler(&log, nil)))
			if tried := strings.Contains(log.String(), "cannot renew"); tried != test.renews {
				t.Errorf("%+v: it has logged %q", test, log.String())
			}
		})
	}
}
