package enrol

import (
	"context"
	"crypto/tls"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"time"

	"github.com/fernway/treetop/internal/transport/link"
	"github.com/fernway/treetop/internal/transport/pki"
)

const (
	// After a failure a branch waits about a quarter of the time that it has been trying, within these limits.
	minPause, maxPause = 250 * time.Millisecond, 30 * time.Second
	// While its certificate is valid, a branch waits a hundredth of its remaining life between attempts, up to maxIdlePause. An attempt costs 20 KB.
	maxIdlePause = time.Hour
	// lookEvery is how often a branch looks at the clock, which may have been set, and at its file, which may have been replaced.
	lookEvery = time.Minute
	// While renewals fail, one attempt in envelopeEvery goes in envelopes, in case a stranger spoils the plain ones.
	envelopeEvery = 3
)

// Join gets a branch its first certificate, and writes its bundle to path. It tries each coordinator in turn until one decides or ctx ends.
// Every second round goes in envelopes, in case a stranger spoils the plain ones or answers them for another fleet.
// The same machine can always run it again with the same invitation.
func Join(ctx context.Context, in Invitation, coordinators []string, path string) (Settings, error) {
	ctx = link.WithinShare(ctx)
	joining := pki.Joining{Name: in.Branch, Path: path, Pin: in.Pin, Invitation: hex.EncodeToString(HashSecret(in.Secret)[:4])}
	failures := make([]error, len(coordinators))
	// strangers counts the addresses at which another fleet has answered the last plain round.
	for began, strangers, enveloped := time.Now(), 0, false; ; enveloped = !enveloped {
		send := sender(link.Apply)
		if enveloped {
			send = func(ctx context.Context, addr string, config *tls.Config, body []byte) ([]byte, error) {
				return link.ApplyToJoin(ctx, HashSecret(in.Secret), addr, config, body)
			}
		} else {
			strangers = 0
		}
		for i, addr := range coordinators {
			application, err := joining.Application()
			if err != nil {
				return Settings{}, err
			}
			settings, err := apply(ctx, addr, send, application, Request{Branch: in.Branch, Secret: in.Secret, Fleet: application.Fleet})
			switch {
			case errors.Is(err, ErrOtherFleet):
				return Settings{}, joining.OtherFleet()
			case err == nil, errors.As(err, new(refusal)):
				return settings, errors.Join(err, os.RemoveAll(joining.KeyPath()))
			case errors.Is(err, pki.ErrOtherFleet):
				// The key stays, since it has used the invitation up.
				return Settings{}, err
			case enveloped:
				continue // only a plain attempt can say what is wrong
			case errors.Is(err, pki.ErrWrongFleet):
				strangers++
				err = fmt.Errorf("%s: %w", addr, pki.ErrWrongFleet)
			}
			if ctx.Err() == nil || failures[i] == nil {
				failures[i] = err
			}
		}
		if enveloped && strangers == len(coordinators) {
			return Settings{}, errors.Join(failures...)
		}
		select {
		case <-time.After(pause(began)):
		case <-ctx.Done():
			return Settings{}, fmt.Errorf("no coordinator has decided; see that UDP or TCP gets through to them, and run this again:\n%w", errors.Join(failures...))
		}
	}
}

// KeepRenewed renews a branch's certificate until ctx ends: when half of its life has passed, when it is dated in the future, and when the fleet has a new authority.
func KeepRenewed(ctx context.Context, identity *pki.Identity, coordinators func() []string, log *slog.Logger) {
	r := renewer{identity: identity, coordinators: coordinators, log: log, complaints: map[string]string{}}
	for {
		select {
		case <-ctx.Done():
			return
		case <-identity.NewAuthority():
			r.try(ctx, true)
		case <-time.After(min(r.untilDue(), lookEvery)):
			if r.untilDue() <= 0 {
				r.try(ctx, false)
			}
		}
	}
}

type renewer struct {
	identity     *pki.Identity
	coordinators func() []string
	log          *slog.Logger
	// earliest is the time before which it does not try again. failing is when the present failures began, or zero.
	earliest, failing time.Time
	// complaints holds the error that was last logged for each coordinator.
	complaints map[string]string
	// failures counts the attempts that have failed in a row.
	failures int
}

func (r *renewer) untilDue() time.Duration {
	// A certificate was valid when it was accepted. If it no longer is, the clock has been put back, and the pause after that success is void.
	if r.failing.IsZero() && r.premature() {
		return 0
	}
	return max(r.lifeLeft()-r.identity.Lifetime()/2, time.Until(r.earliest))
}

// premature reports whether the certificate starts in the future, as one does that was signed while the fleet's clocks were fast.
func (r *renewer) premature() bool { return time.Now().Before(r.identity.Certificate().NotBefore) }

// lifeLeft returns for how long from now coordinators will admit the certificate.
func (r *renewer) lifeLeft() time.Duration {
	if r.premature() {
		return 0
	}
	return time.Until(r.identity.NotAfter())
}

// try asks the coordinators in turn until one renews the certificate. After a rotation that must be one with the new authority.
func (r *renewer) try(ctx context.Context, rotated bool) {
	old := r.identity.Certificate()
	send := senderAfter(r.failures, r.identity)
	coordinators := r.coordinators()
	for _, i := range rand.Perm(len(coordinators)) {
		addr := coordinators[i]
		_, err := apply(ctx, addr, send, r.identity.Renewal(), Request{})
		if err != nil {
			if ctx.Err() == nil && r.complaints[addr] != err.Error() {
				r.log.Warn("cannot renew the certificate; will keep trying", "expires", old.NotAfter, "error", err)
			}
			r.complaints[addr] = err.Error()
		} else if !rotated || r.identity.Superseded(old) {
			r.succeeded()
			return
		}
	}
	r.failures++
	if r.failing.IsZero() {
		r.failing = time.Now()
	}
	r.earliest = time.Now().Add(max(pause(r.failing), min(r.lifeLeft()/100, maxIdlePause)))
}

func (r *renewer) succeeded() {
	// A branch whose clock is far ahead would find the new certificate due at once.
	r.earliest, r.failing = time.Now().Add(min(r.identity.Lifetime()/4, maxIdlePause)), time.Time{}
	r.failures = 0
	clear(r.complaints)
	// A dial that was under way may have asked for the renewal that has just been made.
	select {
	case <-r.identity.NewAuthority():
	default:
	}
}

// A sender is link.Apply, or one of its forms with envelopes.
type sender func(ctx context.Context, addr string, config *tls.Config, body []byte) ([]byte, error)

// senderAfter returns how a branch that has the fleet's secret applies after so many failures.
func senderAfter(failures int, identity *pki.Identity) sender {
	if failures%envelopeEvery != envelopeEvery-1 {
		return link.Apply
	}
	return inEnvelopes(identity)
}

func inEnvelopes(identity *pki.Identity) sender {
	return func(ctx context.Context, addr string, config *tls.Config, body []byte) ([]byte, error) {
		return link.ApplyInEnvelopes(ctx, identity, addr, config, body)
	}
}

func apply(ctx context.Context, addr string, send sender, application *pki.Application, asked Request) (Settings, error) {
	body, _ := json.Marshal(asked) // it holds only strings
	body, err := send(ctx, addr, application.TLS, body)
	var answer Reply
	if err == nil {
		err = json.Unmarshal(body, &answer)
	}
	switch {
	case err != nil:
	case answer.Refused == ErrOtherFleet.Error():
		return Settings{}, ErrOtherFleet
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
