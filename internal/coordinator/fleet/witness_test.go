package fleet

import (
	"bytes"
	"crypto/x509"
	"strings"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/core/wire"
	"github.com/fernway/treetop/internal/transport/pki"
)

// witness connects a puppet that keeps a stamp as a branch does. The function returns that stamp.
func (r *rig) witness(name string, stamp []byte) (kept func() []byte) {
	p := r.dial(name, &puppet{hello: r.config.Hello, seq: 1, edit: func(request *wire.Request, reply *wire.Reply) {
		if request.Stamp != nil && request.KnownStamp == wire.StampID(stamp) {
			stamp = request.Stamp
		}
		reply.Standing.Stamp = append([]byte{}, stamp...)
	}})
	eventually(r.t, name+" has connected", func() bool { return r.branch(name).answeredSince(time.Time{}) })
	return func() []byte {
		p.mu.Lock()
		defer p.mu.Unlock()
		return stamp
	}
}

// sealOf returns the stamp of a rig's ledger, as r would seal it.
func (r *rig) sealOf(other *rig) []byte {
	stamp, _ := other.ledger.Stamp()
	return r.config.Identity.Seal(stamp)
}

func TestAChangeIsWitnessedOnceABranchHasSavedItsStamp(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1)
	if r.Publish(t.Context()) {
		t.Error("it is witnessed with no branch connected")
	}
	kept := r.witness(first, []byte("damaged"))
	must(r.ledger.Revoke(t.Context(), client.Revocation{Serial: "c1"}))
	eventually(t, "it is witnessed", func() bool { return r.Publish(t.Context()) })
	if !bytes.Equal(kept(), r.sealOf(r)) || r.ledger.Outdated() != nil {
		t.Errorf("the branch keeps %q, and the ledger says %v", kept(), r.ledger.Outdated())
	}
}

func TestAStampThatTheLedgerDoesNotKnowIsAVetoAndIsKept(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1)
	lost := r.sealOf(newRig(t, 1))
	kept := r.witness(first, lost)
	if r.ledger.Outdated() == nil || r.Publish(t.Context()) || r.poll() != nil || !bytes.Equal(kept(), lost) {
		t.Errorf("the ledger says %v, and the stamp is kept: %t", r.ledger.Outdated(), bytes.Equal(kept(), lost))
	}
}

func TestADialGetsANewerStampOnlyForOneThatTheLedgerKnows(t *testing.T) {
	t.Parallel()
	r, stranger := newRig(t, 1), newRig(t, 1)
	older := r.sealOf(r)
	must(r.ledger.Revoke(t.Context(), client.Revocation{Serial: "c1"}))
	for _, c := range []struct {
		what        string
		shown, gets []byte
		vetoes      bool
	}{
		{"an older stamp", older, r.sealOf(r), false},
		{"the present one", r.sealOf(r), nil, false},
		{"another fleet's", stranger.sealOf(stranger), nil, false},
		{"a lost one", r.sealOf(stranger), nil, true},
	} {
		if got := r.hearDial(c.shown, "a shop"); !bytes.Equal(got, c.gets) || (r.ledger.Outdated() != nil) != c.vetoes {
			t.Errorf("%s gets %d bytes, and the ledger says %v", c.what, len(got), r.ledger.Outdated())
		}
	}
}

func TestAStampThatComesBeforeTheLedgerIsLoadedIsNotLost(t *testing.T) {
	r := openRig(t)
	r.hearDial(r.sealOf(newRig(t, 1)), "a shop")
	r.run(1)
	<-r.running
	if r.ledger.Outdated() == nil {
		t.Error("the ledger is in force")
	}
}

func TestOnlyTheJoinOnRecordIsAdmitted(t *testing.T) {
	r := newRig(t, 1)
	issue := func() *x509.Certificate {
		return must(pki.Load(must(r.authority.Issue(first, time.Hour)))).Certificate()
	}
	join := func() *x509.Certificate {
		key := issue()
		return must(x509.ParseCertificate(must(r.config.Identity.Certify(key, first, pki.KeySerial(key), time.Hour)).Certificate))
	}
	recorded, lost := join(), join()
	must(r.admit(first, lost))
	must(0, r.ledger.Invite(t.Context(), first, []byte("hash"), time.Now().Add(time.Hour)))
	must(0, r.ledger.Redeem(t.Context(), first, []byte("hash"), pki.Serial(recorded)))
	must(r.admit(first, recorded))
	must(r.admit(first, issue()))
	if _, err := r.admit(first, lost); err == nil || !strings.Contains(err.Error(), "treetop invite") {
		t.Errorf("got %v", err)
	}
}

func TestARevocationNamesItsSenderAndAnyThatIsUnknown(t *testing.T) {
	r := newRig(t, 1)
	before := r.Members()
	must(r.ledger.Revoke(t.Context(), client.Revocation{Serial: "c1"}))
	if now := r.Members().Revoked.Listed; len(before.Revoked.Listed) > 0 || !now[senderOf("c1", 0)] || !now[0] || now[senderOf("c2", 0)] {
		t.Errorf("%v were revoked, and now %v", before.Revoked, now)
	}
}

func TestAJoinRevokesTheIdentityThatWasIssuedByHand(t *testing.T) {
	for _, lost := range []bool{false, true} {
		r := newRig(t, 1)
		issue := func() *x509.Certificate {
			return must(pki.Load(must(r.authority.Issue(first, time.Hour)))).Certificate()
		}
		old, key := issue(), issue()
		must(r.admitOnceRunning(first, old))
		joined := must(x509.ParseCertificate(must(r.config.Identity.Certify(key, first, pki.KeySerial(key), time.Hour)).Certificate))
		if !lost {
			must(0, r.ledger.Invite(t.Context(), first, []byte("hash"), time.Now().Add(time.Hour)))
			must(0, r.ledger.Redeem(t.Context(), first, []byte("hash"), pki.Serial(joined)))
		}
		must(r.admitOnceRunning(first, joined))
		for began := time.Now(); !r.Members().Revoked.Listed[senderOf(pki.Serial(old), 0)]; time.Sleep(time.Millisecond) {
			if time.Since(began) > 20*time.Second {
				t.Fatalf("the replaced machine's reports still hold; the join was lost: %t", lost)
			}
		}
		must(r.admit(first, joined))
		must(r.admit(first, issue()))
	}
}

func TestAnInvitationDoesNotMakeAnEarlierJoinPassForALaterOne(t *testing.T) {
	r := newRig(t, 1)
	certify := func() *x509.Certificate {
		key := must(pki.Load(must(r.authority.Issue(first, time.Hour)))).Certificate()
		return must(x509.ParseCertificate(must(r.config.Identity.Certify(key, first, pki.KeySerial(key), time.Hour)).Certificate))
	}
	unrecorded, live := certify(), certify()
	must(0, r.ledger.Invite(t.Context(), first, []byte("used"), time.Now().Add(time.Hour)))
	must(0, r.ledger.Redeem(t.Context(), first, []byte("used"), pki.Serial(live)))
	must(0, r.ledger.Invite(t.Context(), first, []byte("open"), time.Now().Add(time.Hour)))
	if _, err := r.admitOnceRunning(first, unrecorded); err == nil {
		t.Error("the replaced machine is admitted")
	}
	if _, err := r.admitOnceRunning(first, live); err != nil {
		t.Error(err)
	}
}
