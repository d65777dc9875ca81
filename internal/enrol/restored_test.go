package enrol

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"log/slog"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/link"
	"github.com/fernway/treetop/internal/pki"
	"github.com/fernway/treetop/internal/roster"
)

var errNotListed = errors.New("not on the roster")

// showings has a coordinator refuse a branch's dials, one every 8 s. It returns the numbers of the dials after which the stamp was shown.
// A plain error is the refusal of one and the same process. If lacks is set, the stamp makes the coordinator outdated.
func showings(t *testing.T, lacks bool, refusals ...error) (shown map[int]bool) {
	return showingsAmong(t, []string{"hq"}, lacks, refusals...)
}

func showingsAmong(t *testing.T, coordinators []string, lacks bool, refusals ...error) (shown map[int]bool) {
	synctest.Test(t, func(t *testing.T) {
		authority := got(pki.Init(t.TempDir()))
		identity := got(pki.Load(got(authority.Issue("b0", time.Hour))))
		store := got(roster.OpenBolt(filepath.Join(t.TempDir(), roster.BoltFile)))
		defer store.Close()
		ledger := roster.NewLedger(store, slog.New(slog.DiscardHandler))
		got(ledger.SetRoster(t.Context(), got(roster.Parse([]byte("name,kbps\nb1,1\n"))), client.RosterEdit{}))
		desk := Desk{
			Identity: got(pki.Load(authority.Path(pki.Coordinator))), Ledger: ledger, Ready: func() bool { return true },
			Witness: func(_ []byte, by string) []byte {
				if lacks {
					ledger.Witness(roster.Evidence{Stamp: roster.Stamp{Version: 2}}, by)
				}
				return nil
			},
		}
		r, began := NewRefusals(identity, coordinators, someStamp{}), time.Now()
		shown = map[int]bool{}
		r.enveloped = func(ctx context.Context, _ string, _ *tls.Config, body []byte) ([]byte, error) {
			shown[int(time.Since(began)/(8*time.Second))] = true
			body, _ = desk.Answer(ctx, "shop", []*x509.Certificate{identity.Certificate()}, body)
			return body, nil
		}
		r.sender = func(int, *pki.Identity) sender { return r.enveloped }
		go r.Run(t.Context())
		for _, refusal := range refusals {
			if !errors.As(refusal, new(link.Refusal)) {
				refusal = link.Refusal{Err: refusal, Process: "first"}
			}
			r.Dialled("hq", refusal)
			time.Sleep(8 * time.Second)
		}
	})
	return shown
}

// Bug 500. The coordinator is given another coordinator.pem between two dials, and may have been put back too.
func TestACoordinatorThatIsTrustedAgainIsShownTheStampAtOnce(t *testing.T) {
	if shown := showings(t, false, errNotListed, pki.ErrMissedRotation, errNotListed); len(shown) != 3 {
		t.Errorf("of three dials, the stamp was shown after %v", shown)
	}
}

// Bug 504. After a second backup is put back, the coordinator awaits witnesses for only 25 s.
func TestAnOutdatedCoordinatorIsShownTheStampAfterEveryDial(t *testing.T) {
	for _, refusal := range []error{errNotListed, pki.ErrMissedRotation} {
		if shown := showings(t, true, refusal, refusal, refusal); len(shown) != 3 {
			t.Errorf("of three dials that ended in %q, the stamp was shown after %v", refusal, shown)
		}
	}
}

// Bug 507. Each would add its own handshakes, which the share does not pay for.
func TestOneOfSeveralOutdatedCoordinatorsIsShownTheStampOnceAMinute(t *testing.T) {
	if shown := showingsAmong(t, []string{"hq", "other"}, true, errNotListed, errNotListed, errNotListed); len(shown) != 1 {
		t.Errorf("of three dials, the stamp was shown after %v", shown)
	}
}

func TestACoordinatorThatLacksNothingIsShownTheStampOnceAMinute(t *testing.T) {
	for _, e := range []error{errNotListed, pki.ErrMissedRotation} {
		if shown := showings(t, false, e, e, e, e, e, e, e, e, e, e); len(shown) != 2 || !shown[0] || !shown[8] {
			t.Errorf("of ten dials that ended in %q, the stamp was shown after %v", e, shown)
		}
	}
}

// Bug 504.
func TestAnotherProcessIsShownTheStampAtOnce(t *testing.T) {
	restarted := errors.New("not on the roster (the coordinator has run since later)")
	if shown := showings(t, false, errNotListed, errNotListed, restarted, restarted); len(shown) != 2 || !shown[2] {
		t.Errorf("the coordinator restarted before the third of four dials, and the stamp was shown after %v", shown)
	}
}

// Bug 504. An alert of TLS has no words, so only the name of the process shows the restart.
func TestAProcessThatRefusesWithoutWordsIsShownTheStampAtOnce(t *testing.T) {
	for _, e := range []error{errors.New("tls: bad certificate"), pki.ErrMissedRotation} {
		next := link.Refusal{Err: e, Process: "second"}
		for _, coordinators := range [][]string{{"hq"}, {"hq", "other"}} {
			if shown := showingsAmong(t, coordinators, false, e, e, next, next); len(shown) != 2 || !shown[2] {
				t.Errorf("%q: one of %v restarted before the third of four dials, and the stamp was shown after %v", e, coordinators, shown)
			}
		}
	}
}

// Bug 504. An earlier build's refusals are always the same, so the branch cannot tell the process that lacked nothing
// from the one that has taken its place just after the first dial.
func TestACoordinatorThatIsPutBackBetweenTwoRefusalsIsShownTheStampInTime(t *testing.T) {
	e := link.Refusal{Err: errNotListed}
	if shown := showings(t, false, e, e, e, e); len(shown) != 4 {
		t.Errorf("of four dials, the stamp was shown after %v", shown)
	}
}

// Bug 507. To show it to each of them after every dial takes most of a slow link.
func TestOneOfSeveralCoordinatorsOfAnEarlierBuildIsShownTheStampAfterEverySecondDial(t *testing.T) {
	e := link.Refusal{Err: errNotListed}
	if shown := showingsAmong(t, []string{"hq", "other"}, false, e, e, e, e, e); len(shown) != 3 || shown[1] || shown[3] {
		t.Errorf("of five dials, the stamp was shown after %v", shown)
	}
}

// Bug 504.
func TestOneOfSeveralCoordinatorsOfAnEarlierBuildIsShownTheStampInTime(t *testing.T) {
	e := link.Refusal{Err: errNotListed}
	if shown := showingsAmong(t, []string{"hq", "other"}, false, e, e, e, e); len(shown) < 2 {
		t.Error("the stamp was not shown again within the 25 s for which a coordinator awaits witnesses")
	}
}
