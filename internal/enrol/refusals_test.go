package enrol

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"log/slog"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fernway/treetop/internal/link"
	"github.com/fernway/treetop/internal/pki"
	"github.com/fernway/treetop/internal/roster"
	"github.com/fernway/treetop/internal/testkit/knownbug"
)

func got[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

type someStamp struct{}

func (someStamp) Stamp() []byte       { return []byte("stamp") }
func (someStamp) Replace(_, _ []byte) {}

func TestAtARotationTheStampWaitsForTheRenewal(t *testing.T) {
	for name, c := range map[string]struct {
		refusal error
		// renewal happens 3 s after the dial.
		renewal string
		shown   []time.Duration
	}{
		"granted":         {pki.ErrSuperseded, "granted", nil},
		"turned down":     {pki.ErrSuperseded, "turned down", []time.Duration{3 * time.Second}},
		"unanswered":      {pki.ErrSuperseded, "", []time.Duration{10 * time.Second}},
		"another refusal": {errors.New("not on the roster"), "", []time.Duration{0}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				dir := t.TempDir()
				identity := got(pki.Load(got(got(pki.Init(dir)).Issue("b0", time.Hour))))
				r, began := NewRefusals(identity, []string{"hq"}, someStamp{}), time.Now()
				var shown []time.Duration
				r.sender = func(int, *pki.Identity) sender {
					return func(context.Context, string, *tls.Config, []byte) ([]byte, error) {
						shown = append(shown, time.Since(began))
						return []byte("{}"), nil
					}
				}
				ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
				defer cancel()
				go func() {
					for range 3 {
						r.Dialled("hq", c.refusal)
						time.Sleep(time.Second)
					}
					switch c.renewal {
					case "granted":
						got(got(pki.Rotate(dir, false)).Issue("b0", time.Hour))
						identity.Certificate() // reads the new file
					case "turned down":
						r.TurnedDown("hq")
					}
				}()
				r.Run(ctx)
				if !slices.Equal(shown, c.shown) {
					t.Errorf("the stamp was shown after %v, want %v", shown, c.shown)
				}
			})
		})
	}
}

// Bug 423. A branch that restarts may wait 20 s before its first dial, and a coordinator waits only 25 s for it.
func TestABranchThatHasWaitedToDialDoesNotWaitToShowItsStampToo(t *testing.T) {
	const s = time.Second
	for dialled, want := range map[time.Duration]time.Duration{5 * s: 15 * s, 15 * s: 20 * s, 21 * s: 21 * s, 60 * s: 70 * s} {
		synctest.Test(t, func(t *testing.T) {
			identity := got(pki.Load(got(got(pki.Init(t.TempDir())).Issue("b0", time.Hour))))
			r, began := NewRefusals(identity, []string{"hq"}, someStamp{}), time.Now()
			var shown time.Duration
			r.sender = func(int, *pki.Identity) sender {
				return func(context.Context, string, *tls.Config, []byte) ([]byte, error) {
					shown = time.Since(began)
					return []byte("{}"), nil
				}
			}
			ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
			defer cancel()
			time.AfterFunc(dialled, func() { r.Dialled("hq", pki.ErrSuperseded) })
			r.Run(ctx)
			if shown != want {
				t.Errorf("after a dial at %v the stamp was shown at %v, want %v", dialled, shown, want)
			}
		})
	}
}

func TestARenewalThatIsTurnedDownIsToldOf(t *testing.T) {
	for _, answer := range []reply{{Refused: "revoked"}, {Later: "not on the roster"}} {
		authority := got(pki.Init(t.TempDir()))
		l := got(link.Listen("127.0.0.1:0", link.ListenConfig{
			Identity: got(pki.Load(authority.Path(pki.Coordinator))),
			Applications: func(context.Context, string, []*x509.Certificate, []byte) ([]byte, bool) {
				return got(json.Marshal(answer)), false
			},
		}))
		defer l.Close()
		told := false
		r := renewer{
			identity: got(pki.Load(got(authority.Issue("b0", time.Hour)))), coordinators: []string{l.Addr().String()},
			turnedDown: func(string) { told = true }, log: slog.New(slog.DiscardHandler), complaints: map[string]string{},
		}
		r.try(t.Context(), true)
		if !told {
			t.Errorf("nobody was told of %v", r.complaints)
		}
	}
}

// A coordinator that has missed the rotation still admits such a branch, and must be able to open its stamp.
func TestABranchFromBeforeARotationIsHeardAndKeepsItsStamp(t *testing.T) {
	dir := t.TempDir()
	before := got(pki.Load(got(got(pki.Init(dir)).Issue("b0", time.Hour))))
	authority := got(pki.Rotate(dir, false))
	after := got(pki.Load(got(authority.Issue("b1", time.Hour))))
	for branch, want := range map[*pki.Identity]string{before: "", after: "newer"} {
		heard := false
		desk := Desk{
			Identity: got(pki.Load(authority.Path(pki.Coordinator))), Ready: func() bool { return true },
			Ledger:  roster.NewLedger(nil, slog.New(slog.DiscardHandler)),
			Witness: func([]byte, string) []byte { heard = true; return []byte("newer") },
		}
		body, _ := desk.Answer(t.Context(), "shop", []*x509.Certificate{branch.Certificate()}, got(json.Marshal(request{Stamp: []byte("stamp")})))
		var answer reply
		if err := json.Unmarshal(body, &answer); err != nil || !heard || string(answer.Stamp) != want {
			t.Errorf("%s: heard=%t, and got the stamp %q, %v; want %q", branch.Name(), heard, answer.Stamp, err, want)
		}
	}
}

// The hello names no authority, as that of an earlier build. A branch that has missed all the rotations is sent as much.
func TestAHandshakeFitsASlowLinksQueueAfterManyRotations(t *testing.T) {
	if knownbug.Open(t, 407) {
		return
	}
	dir := t.TempDir()
	authority := got(pki.Init(dir))
	for range 100 {
		authority = got(pki.Rotate(dir, false))
	}
	config := got(got(pki.Load(authority.Path(pki.Coordinator))).ServerTLS())
	const queue = 2 * 128_000 / 8
	if size := len(slices.Concat(got(config.GetCertificate(&tls.ClientHelloInfo{})).Certificate...)); size > queue {
		t.Errorf("the certificates take %d bytes, and 2 s at 128 Kb/s hold %d", size, queue)
	}
}
