package enrol

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/fernway/treetop/internal/link"
	"github.com/fernway/treetop/internal/pki"
)

// showEvery is how often a branch that goes on being refused shows its stamp again, in case the coordinator has restarted between two dials.
const showEvery = time.Minute

// outdatedEvery takes its place while the only coordinator is outdated. A person is then likely to try another backup, which forgets the stamp.
// So it does if that coordinator runs an earlier build, whose restart may not show.
// With a wait of dialledBy for the next dial, it must fit in the 25 s for which that start awaits witnesses.
const outdatedEvery = 3 * time.Second

// namelessEvery takes its place for a coordinator of an earlier build that is one of several addresses. It skips every second dial,
// since a showing after each takes most of a slow link (bug 507), and it too must fit in those 25 s.
const namelessEvery = 10 * time.Second

// renewalPatience is how long the showing of a stamp waits for a renewal that is neither granted nor turned down.
// With the pause before a dial, it must fit in the 25 s for which a coordinator on an old disk awaits witnesses.
const renewalPatience = 10 * time.Second

// dialledBy is how long a branch that has restarted may wait for room on its link. The wait for a renewal must not come on top of that.
const dialledBy = 20 * time.Second

// A Witness keeps a branch's stamp.
type Witness interface {
	Stamp() []byte
	// Replace does nothing if newer is empty, or the stamp is no longer old.
	Replace(old, newer []byte)
}

// Refusals shows a branch's stamp to each coordinator that refuses it. The refusal may come of
// an old roster, and the branch may be the only witness of the change that added it.
// If the refusal is right, the branch gets the newer stamp, and so witnesses its own removal or revocation, unless it is from before a rotation.
type Refusals struct {
	identity *pki.Identity
	witness  Witness
	// dials has, for each coordinator, how its dials have ended.
	dials map[string]chan dial
	// turnedDown has a signal for each coordinator that has turned a renewal down.
	turnedDown map[string]chan struct{}
	// longChain has one for each whose handshake was too long.
	longChain map[string]chan struct{}
	began     time.Time
	sender    func(failures int, identity *pki.Identity) sender
	// enveloped is the sender for a coordinator that is not trusted.
	enveloped sender
}

type dial struct {
	// refusal is nil unless the coordinator has refused the branch.
	refusal error
	ours    *x509.Certificate
}

// NewRefusals returns the Refusals of a branch. Call Run.
func NewRefusals(identity *pki.Identity, coordinators []string, witness Witness) *Refusals {
	r := &Refusals{identity: identity, witness: witness, dials: map[string]chan dial{}, turnedDown: map[string]chan struct{}{}, began: time.Now(), sender: senderAfter}
	r.longChain = map[string]chan struct{}{}
	r.enveloped = func(ctx context.Context, addr string, config *tls.Config, body []byte) ([]byte, error) {
		return link.Testify(ctx, identity, addr, config, body)
	}
	for _, addr := range coordinators {
		r.dials[addr], r.turnedDown[addr] = make(chan dial, 4), make(chan struct{}, 1)
		r.longChain[addr] = make(chan struct{}, 1)
	}
	return r
}

// Dialled is link.DialConfig's.
func (r *Refusals) Dialled(addr string, refusal error) {
	if errors.Is(refusal, pki.ErrLongChain) {
		select {
		case r.longChain[addr] <- struct{}{}:
		default:
		}
		if !errors.Is(refusal, pki.ErrSuperseded) {
			refusal = nil // no handshake with a chain would arrive
		}
	}
	select {
	case r.dials[addr] <- dial{refusal, r.identity.Certificate()}:
	default:
	}
}

// TurnedDown is KeepRenewed's.
func (r *Refusals) TurnedDown(addr string) {
	select {
	case r.turnedDown[addr] <- struct{}{}:
	default:
	}
}

// Run returns when ctx ends.
func (r *Refusals) Run(ctx context.Context) {
	var following sync.WaitGroup
	defer following.Wait()
	for addr := range r.dials {
		following.Go(func() { r.follow(ctx, addr) })
		following.Go(func() { r.showUnchained(ctx, addr) })
	}
}

// showUnchained shows the stamp to a coordinator that is many rotations ahead, with a handshake that has no chain.
// The coordinator keeps its former authorities, so it can open the seal. It is not verified, so the stamp goes in envelopes and the reply is ignored.
func (r *Refusals) showUnchained(ctx context.Context, addr string) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-r.longChain[addr]:
		}
		if stamp := r.witness.Stamp(); len(stamp) > 0 {
			body, _ := json.Marshal(request{Stamp: stamp})                 // bytes cannot fail
			_, _ = r.enveloped(ctx, addr, r.identity.UnchainedTLS(), body) // the next dial brings another try
		}
		select {
		case <-ctx.Done():
		case <-time.After(namelessEvery):
		}
	}
}

func (r *Refusals) follow(ctx context.Context, addr string) {
	for next, failures, last := time.Now(), 0, ""; ; {
		select {
		case <-ctx.Done():
			return
		case d := <-r.dials[addr]:
			// Other words may be those of another process, or of one that has another authority now. What is not trusted can only name its process.
			words, trusted := fmt.Sprint(d.refusal), !errors.Is(d.refusal, pki.ErrMissedRotation)
			if !trusted {
				words = ""
			}
			refusal, _ := errors.AsType[link.Refusal](d.refusal)
			words += refusal.Process
			if words != last {
				next, last = time.Now(), words
			}
			if stamp := r.witness.Stamp(); d.refusal != nil && len(stamp) > 0 && !time.Now().Before(next) {
				if errors.Is(d.refusal, pki.ErrSuperseded) && r.awaitRenewal(ctx, addr, d.ours) {
					continue
				}
				switch taken, outdated := r.show(ctx, addr, failures, stamp, d.refusal); {
				case !taken:
					next, failures = time.Now().Add(showEvery/4), failures+1
				case (outdated || refusal.Process == "") && len(r.dials) == 1:
					next, failures = time.Now().Add(outdatedEvery), 0
				case refusal.Process == "":
					next, failures = time.Now().Add(namelessEvery), 0
				default:
					next, failures = time.Now().Add(showEvery), 0
				}
			}
		}
	}
}

// awaitRenewal reports whether the renewal that a rotation has set off has made it needless to show the stamp, which the next hello carries.
// A slow link has no room for both handshakes.
func (r *Refusals) awaitRenewal(ctx context.Context, addr string, old *x509.Certificate) (needless bool) {
	wait := renewalPatience
	if age := time.Since(r.began); age < dialledBy+renewalPatience {
		wait = min(wait, dialledBy-age)
	}
	for patience := time.After(wait); ; {
		changed := r.identity.Changed()
		if r.identity.Superseded(old) {
			return true
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return true
		case <-r.turnedDown[addr]:
			return false
		case <-patience:
			return false
		}
	}
}

// show reports whether the coordinator has taken the stamp, and whether it says that it is outdated. One that is not trusted can replace no stamp,
// and is shown it only in envelopes, so that nobody without the fleet's secret reads it.
func (r *Refusals) show(ctx context.Context, addr string, failures int, stamp []byte, refusal error) (taken, outdated bool) {
	trusted := !errors.Is(refusal, pki.ErrMissedRotation)
	send, shown, config := r.sender(failures, r.identity), stamp, r.identity.Renewal().TLS
	if !trusted {
		send = r.enveloped
		shown, config = r.identity.Testimony(stamp, refusal)
	}
	body, _ := json.Marshal(request{Stamp: shown}) // bytes cannot fail
	body, err := send(ctx, addr, config, body)
	var answer reply
	if err != nil || json.Unmarshal(body, &answer) != nil || answer.Later == errNotReady.Error() {
		return false, false
	}
	if trusted {
		r.witness.Replace(stamp, answer.Stamp)
	}
	return true, answer.Outdated
}
