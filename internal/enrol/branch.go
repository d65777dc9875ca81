package enrol

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"time"

	"github.com/fernway/treetop/internal/link"
	"github.com/fernway/treetop/internal/pki"
)

const (
	// After a failure a branch waits about a quarter of the time that it has been trying, within these limits.
	minPause, maxPause = 250 * time.Millisecond, 30 * time.Second
	// lookEvery is how often a branch looks at the clock, which may have been set, and at its file, which may have been replaced.
	lookEvery = time.Hour
)

// Join gets a branch its first certificate, and writes its bundle to path. It tries each coordinator in turn until one decides or ctx ends.
// Then it calls finish. Until that has succeeded, Join can be run again with the same invitation.
func Join(ctx context.Context, in Invitation, coordinators []string, path string, finish func(Settings) error) error {
	keyPath := fmt.Sprintf("%s.joining-%x", path, hash(in.Secret)[:4])
	failures := make([]error, len(coordinators))
	for began := time.Now(); ; {
		strangers := 0
		for i, addr := range coordinators {
			application, err := pki.FirstApplication(path, keyPath, in.Pin)
			if err != nil {
				return err
			}
			settings, err := apply(ctx, addr, application, request{Branch: in.Branch, Secret: in.Secret})
			switch {
			case err == nil:
				if err := finish(settings); err != nil {
					return err
				}
				return os.Remove(keyPath)
			case errors.As(err, new(refusal)):
				return errors.Join(err, os.Remove(keyPath))
			case errors.Is(err, pki.ErrWrongFleet):
				strangers++
				err = fmt.Errorf("%s: %w", addr, pki.ErrWrongFleet)
			}
			if ctx.Err() == nil || failures[i] == nil {
				failures[i] = err
			}
		}
		if strangers == len(coordinators) {
			return errors.Join(failures...)
		}
		if !sleep(ctx, pause(began)) {
			return fmt.Errorf("no coordinator has decided; see that UDP gets through to them, and run this again:\n%w", errors.Join(failures...))
		}
	}
}

// KeepRenewed renews a branch's certificate until ctx ends: when half of its life has passed, and when the fleet has a new authority.
func KeepRenewed(ctx context.Context, identity *pki.Identity, coordinators []string, log *slog.Logger) {
	// least keeps a branch whose clock is far ahead from renewing without end.
	for least := time.Duration(0); ctx.Err() == nil; {
		changed, rotated := identity.Changed(), false
		select {
		case <-ctx.Done():
			return
		case <-changed:
		case <-identity.NewAuthority():
			rotated = true
		case <-time.After(min(max(untilDue(identity), least), lookEvery)):
		}
		if rotated || untilDue(identity) <= 0 {
			renewUntilDone(ctx, identity, coordinators, rotated, log)
			least = identity.Lifetime() / 4
		}
	}
}

func untilDue(identity *pki.Identity) time.Duration {
	return time.Until(identity.NotAfter()) - identity.Lifetime()/2
}

// renewUntilDone returns once the branch has another certificate, which an operator may also have given it.
func renewUntilDone(ctx context.Context, identity *pki.Identity, coordinators []string, rotated bool, log *slog.Logger) {
	old, complaints := identity.Certificate(), map[string]string{}
	for began := time.Now(); identity.Certificate().Equal(old) && sleep(ctx, pause(began)); {
		for _, i := range rand.Perm(len(coordinators)) {
			addr := coordinators[i]
			_, err := apply(ctx, addr, identity.Renewal(), request{})
			if err != nil {
				if ctx.Err() == nil && complaints[addr] != err.Error() {
					log.Warn("cannot renew the certificate; will keep trying", "expires", old.NotAfter, "error", err)
				}
				complaints[addr] = err.Error()
				continue
			}
			log.Info("renewed the certificate", "expires", identity.NotAfter(), "authority", identity.Authority())
			if err := identity.RenewalError(); err != nil {
				log.Error("cannot save the certificate", "error", err)
			}
			// In the middle of a rotation, only some coordinators have the new authority.
			if !rotated || identity.Superseded(old) {
				break
			}
		}
	}
	// A dial that was under way may have asked for the renewal that has just been made.
	select {
	case <-identity.NewAuthority():
	default:
	}
}

func apply(ctx context.Context, addr string, application *pki.Application, asked request) (Settings, error) {
	body, _ := json.Marshal(asked) // it holds only strings
	body, err := link.Apply(ctx, addr, application.TLS, body)
	var answer reply
	if err == nil {
		err = json.Unmarshal(body, &answer)
	}
	switch {
	case err != nil:
	case answer.Refused != "":
		return Settings{}, refusal{fmt.Errorf("%s refuses the branch: %s. It needs a new invitation from 'treetop invite'", addr, answer.Refused)}
	case answer.Later != "":
		err = errors.New(answer.Later)
	default:
		err = application.Accept(answer.Grant)
	}
	if err != nil {
		return Settings{}, fmt.Errorf("%s: %w", addr, err)
	}
	return answer.Settings, nil
}

// pause is random, so that a fleet's branches do not all come at once.
func pause(began time.Time) time.Duration {
	mean := min(max(time.Since(began)/4, minPause), maxPause)
	return mean/2 + rand.N(mean)
}

// sleep reports whether ctx has lasted.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
	return ctx.Err() == nil
}
