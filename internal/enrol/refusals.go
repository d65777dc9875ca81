package enrol

import (
	"context"
	"encoding/json"
	"sync"
	"time"

	"github.com/fernway/treetop/internal/pki"
)

// showEvery is how often a branch that goes on being refused shows its stamp again, in case the coordinator has restarted between two dials.
const showEvery = time.Minute

// A Witness keeps a branch's stamp.
type Witness interface {
	Stamp() []byte
	// Replace does nothing if newer is empty, or the stamp is no longer old.
	Replace(old, newer []byte)
}

// Refusals shows a branch's stamp to each coordinator that refuses it. The refusal may come of
// an old roster, and the branch may be the only witness of the change that added it.
// If the refusal is right, the branch gets the newer stamp, and so witnesses its own removal or revocation.
type Refusals struct {
	identity *pki.Identity
	witness  Witness
	// dials has, for each coordinator, whether its dials were refused.
	dials map[string]chan bool
}

// NewRefusals returns the Refusals of a branch. Call Run.
func NewRefusals(identity *pki.Identity, coordinators []string, witness Witness) *Refusals {
	r := &Refusals{identity: identity, witness: witness, dials: map[string]chan bool{}}
	for _, addr := range coordinators {
		r.dials[addr] = make(chan bool, 4)
	}
	return r
}

// Dialled is link.DialConfig's.
func (r *Refusals) Dialled(addr string, refused bool) {
	select {
	case r.dials[addr] <- refused:
	default:
	}
}

// Run returns when ctx ends.
func (r *Refusals) Run(ctx context.Context) {
	var following sync.WaitGroup
	defer following.Wait()
	for addr := range r.dials {
		following.Go(func() { r.follow(ctx, addr) })
	}
}

func (r *Refusals) follow(ctx context.Context, addr string) {
	for next, failures := time.Now(), 0; ; {
		select {
		case <-ctx.Done():
			return
		case refused := <-r.dials[addr]:
			if !refused {
				next = time.Now()
			} else if stamp := r.witness.Stamp(); len(stamp) > 0 && !time.Now().Before(next) {
				if r.show(ctx, addr, senderAfter(failures, r.identity), stamp) {
					next, failures = time.Now().Add(showEvery), 0
				} else {
					next, failures = time.Now().Add(showEvery/4), failures+1
				}
			}
		}
	}
}

// show reports whether the coordinator has taken the stamp.
func (r *Refusals) show(ctx context.Context, addr string, send sender, stamp []byte) bool {
	body, _ := json.Marshal(request{Stamp: stamp}) // bytes cannot fail
	body, err := send(ctx, addr, r.identity.Renewal().TLS, body)
	var answer reply
	if err != nil || json.Unmarshal(body, &answer) != nil || answer.Later == errNotReady.Error() {
		return false
	}
	r.witness.Replace(stamp, answer.Stamp)
	return true
}
