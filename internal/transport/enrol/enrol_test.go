package enrol_test

import (
	"context"
	"encoding/pem"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/transport/enrol"
	"github.com/fernway/treetop/internal/transport/link"
	"github.com/fernway/treetop/internal/transport/pki"
)

// brief is the lifetime of certificates where a test waits for renewals.
const brief = 4 * time.Second

// only changes a join command to name one coordinator.
func (b *bed) only(n *node, join string) string {
	return strings.Replace(join, addrs(b.hq...), n.addr, 1)
}

func TestAnInvitationWorksOnce(t *testing.T) {
	b := newBed(t, pki.RenewedLifetime, "leeds")
	withdrawn, join := b.invite("leeds"), b.invite("leeds")
	b.wantFailure(withdrawn+" --identity x.pem", "a newer one has replaced it")
	b.wantFailure(b.invite("--expires-in 1ms york")+" --identity x.pem", "has expired")
	b.wantFailure(strings.Replace(join, "leeds:", "york:", 1)+" --identity x.pem", "not known")
	b.wantFailure(join[:len(join)-1]+" --identity x.pem", "not a whole invitation")

	// Another fleet's coordinator is never shown the secret.
	b.run("pki init --dir other")
	b.copy("stranger.pem", "other/coordinator.pem")
	b.wantFailure(b.only(b.coordinator("stranger", ""), join)+" --identity x.pem", "not the one in the invitation")

	var winners atomic.Int32
	var racing sync.WaitGroup
	for i := range 8 {
		racing.Go(func() {
			err := b.try(fmt.Sprintf("%s --identity racer%d.pem", b.only(b.hq[i%2], join), i))
			if err == nil {
				winners.Add(1)
				_ = os.Rename(b.path(fmt.Sprintf("racer%d.pem", i)), b.path("leeds.pem"))
			} else if !strings.Contains(err.Error(), "used by another machine") {
				t.Error(err)
			}
		})
	}
	racing.Wait()
	if winners.Load() != 1 {
		t.Fatalf("%d machines joined with one invitation", winners.Load())
	}
	first := b.branch("leeds")
	b.startLoad(first).finish()

	// Joining again revokes the earlier identity, at both coordinators.
	join = b.invite("leeds")
	b.run(join + " --identity replacement.pem")
	for _, hq := range b.hq {
		first.awaitLog("coordinator=" + hq.addr + ` error="closed by the other end: the branch's certificate is revoked`)
	}

	// Nobody joins while etcd is down, and an invitation stays used when etcd comes back empty.
	b.etcd.Kill()
	b.wantFailure(join+" --identity x.pem --timeout 1s", "no coordinator has decided")
	b.etcd.Wipe()
	b.etcd.Restart()
	b.wantFailure(join+" --identity x.pem --timeout 3s", "no coordinator has decided")
	b.acceptRoster()
	b.wantFailure(join+" --identity x.pem", "used by another machine")

	audit := b.read("audit.log")
	secret := strings.Split(join[strings.LastIndex(join, " "):], ":")[1]
	if !strings.Contains(audit, `"event":"join","who":"leeds"`) || !strings.Contains(audit, "used by another machine") || strings.Contains(audit, secret) {
		t.Errorf("the audit log must have the join and the refusals, and no secret:\n%s", audit)
	}
}

func TestJoiningSurvivesCrashes(t *testing.T) {
	names := []string{"b0", "b1", "b2", "b3", "b4", "b5"}
	b := newBed(t, pki.RenewedLifetime, names...)
	joins := map[string]string{}
	for _, name := range names {
		joins[name] = b.invite(name) + " --identity " + name + ".pem"
	}
	var branches []*node
	midway := 0
	for i, name := range names {
		// Each attempt lives a little longer, so the kills fall all through a join. Every other branch also has its coordinator killed.
		for after := time.Millisecond; ; after += time.Millisecond + after/20 {
			started := len(must(filepath.Glob(b.path(name+".pem.joining-*")))) > 0
			var crashing sync.WaitGroup
			if i%2 == 1 && started && rand.N(4) == 0 {
				crashing.Go(func() {
					time.Sleep(rand.N(after))
					b.hq[0].crash()
				})
			}
			joined := b.interrupt(joins[name], after)
			crashing.Wait()
			if started && !joined {
				midway++
			}
			if joined {
				break
			}
			if after > 30*time.Second {
				t.Fatal(b.try(joins[name]))
			}
		}
		branches = append(branches, b.branch(name))
	}
	t.Logf("%d joins were killed midway, and the coordinators granted %d", midway, strings.Count(b.read("audit.log"), `"event":"join"`))
	b.startLoad(branches...).finish()
}

var crowd = flag.Int("crowd", 60, "how many invitations TestRacingCrowdsThroughCrashes makes")

// Two machines race for each invitation, at different coordinators, while those and etcd are killed.
func TestRacingCrowdsThroughCrashes(t *testing.T) {
	b := newBed(t, pki.RenewedLifetime, "leeds")
	var invitations []enrol.Invitation
	for i := range *crowd {
		invitations = append(invitations, must(enrol.ParseInvitation(must(b.api[i%2].Invite(t.Context(), fmt.Sprint("b", i), time.Hour)).Text)))
	}
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute) // for a hang
	defer cancel()
	// Each fault falls while a third of the crowd is applying.
	faults := []func(){b.hq[0].crash, func() { b.etcd.Kill(); b.etcd.Restart() }, b.hq[1].crash}
	winners := make([]atomic.Int32, *crowd)
	serials := make([]atomic.Value, *crowd)
	for third, fault := range faults {
		var racing sync.WaitGroup
		decided := make(chan struct{}, 2**crowd)
		for i := third; i < *crowd; i += len(faults) {
			for _, hq := range b.hq {
				racing.Go(func() {
					name := fmt.Sprint("b", i, "-at-", hq.name)
					_, err := enrol.Join(ctx, invitations[i], []string{hq.addr}, b.path(name+".pem"))
					decided <- struct{}{}
					if err == nil {
						winners[i].Add(1)
						serials[i].Store(pki.Serial(b.identity(name).Certificate()))
					} else if !strings.Contains(err.Error(), "used by another machine") {
						t.Error(err)
					}
				})
			}
		}
		<-decided
		fault()
		racing.Wait()
	}
	for _, api := range b.api {
		b.eventually(func() error {
			list, err := api.Invitations(t.Context())
			if err != nil || len(list.Invitations) != *crowd {
				return fmt.Errorf("the list is not whole: %v", err)
			}
			for _, in := range list.Invitations {
				i := must(strconv.Atoi(in.Branch[1:]))
				if winners[i].Load() != 1 || in.Serial != serials[i].Load() {
					return fmt.Errorf("%d machines joined with %+v, the last as %v", winners[i].Load(), in, serials[i].Load())
				}
			}
			return nil
		})
	}
}

// A join whose reply is lost has used its invitation, and must work again all the same.
func TestAJoinThatDiesAfterUsingItsInvitation(t *testing.T) {
	b := newBed(t, pki.RenewedLifetime, "leeds")
	join := b.invite("leeds") + " --identity leeds.pem"
	b.check(os.Mkdir(b.path("leeds.pem"), 0o700))
	b.wantFailure(b.only(b.hq[0], join)+" --timeout 3s", "leeds.pem")
	if list := must(b.api[0].Invitations(t.Context())); list.Invitations[0].State != "used" {
		t.Fatalf("the first attempt did not get far enough: %+v", list)
	}
	b.hq[0].kill()
	b.check(os.Remove(b.path("leeds.pem")))
	b.run(b.only(b.hq[1], join))
	b.hq[0].start()
	b.startLoad(b.branch("leeds")).finish()
}

// An operator who never saw the reply runs the command again, perhaps much later. That must not look like a theft.
func TestAJoinThatHasSucceededCanBeRepeated(t *testing.T) {
	b := newBed(t, brief, "leeds")
	join := b.invite("--expires-in 20s leeds") + " --identity leeds.pem"
	expired := time.After(20 * time.Second)
	b.run(join)
	serial := pki.Serial(b.identity("leeds").Certificate())
	load := b.startLoad(b.branch("leeds"))
	b.run(join)
	b.awaitRenewal("leeds")
	<-expired
	b.run(join)
	load.finish()
	if got, audit := pki.Serial(b.identity("leeds").Certificate()), b.read("audit.log"); got != serial || strings.Contains(audit, "refusal") {
		t.Errorf("the serial number went from %s to %s, and the audit log has:\n%s", serial, got, audit)
	}

	// A new invitation always gives a new key, since the old one may have been stolen.
	b.join("leeds")
	if pki.Serial(b.identity("leeds").Certificate()) == serial {
		t.Error("a new invitation kept the old key")
	}
}

// One line pasted at the wrong shop would cost that shop its key, and revoke the other's.
func TestJoiningKeepsAnotherNodesIdentity(t *testing.T) {
	b := newBed(t, pki.RenewedLifetime, "leeds", "york")
	b.join("leeds")
	join := b.invite("york")
	for _, file := range []string{"leeds.pem", "hq0.pem", "pki/authority.key"} {
		before := b.read(file)
		b.wantFailure(join+" --identity "+file, "and this invitation is for york")
		if b.read(file) != before {
			t.Errorf("%s was replaced", file)
		}
	}
	b.run(join + " --identity york.pem")
}

func TestOneBranchCannotFillTheAuditLog(t *testing.T) {
	b := newBed(t, pki.RenewedLifetime, "leeds")
	b.join("leeds")
	identity, began := b.identity("leeds"), time.Now()
	for range 100 {
		must(link.Apply(t.Context(), b.hq[0].addr, identity.Renewal().TLS, []byte("{}")))
	}
	if n := strings.Count(b.read("audit.log"), `"event":"renewal"`); n == 0 || n > 1+int(time.Since(began).Minutes()) {
		t.Errorf("100 renewals left %d entries", n)
	}
}

// After a theft, an operator must not believe that a coordinator has the new authority when it has not.
func TestACoordinatorSaysWhetherItTookItsNewFile(t *testing.T) {
	b := newBed(t, pki.RenewedLifetime, "leeds")
	b.run("pki init --dir other")
	b.copy("hq0.pem", "other/coordinator.pem")
	b.hq[0].awaitLog("now belongs to another fleet")
	b.run("pki rotate --dir pki --stolen")
	b.copy("hq0.pem", "pki/coordinator.pem")
	b.hq[0].awaitLog(b.identity("hq0").Authority())
}

func (b *bed) awaitRenewal(name string) {
	b.Helper()
	old := b.identity(name).Certificate()
	b.eventually(func() error {
		if b.identity(name).Certificate().Equal(old) {
			return fmt.Errorf("%s has not renewed", name)
		}
		return nil
	})
}

func TestCertificatesRenewThemselves(t *testing.T) {
	b := newBed(t, brief, "leeds", "york", "truro")
	b.join("leeds")
	b.join("york")
	// Truro's was issued by hand, and has expired.
	b.copy("truro.pem", must(filepath.Rel(b.dir, must(must(pki.Open(b.path("pki"))).Issue("truro", -6*24*time.Hour)))))
	leeds, york := b.branch("leeds"), b.branch("york")
	serial := pki.Serial(b.identity("leeds").Certificate())
	load := b.startLoad(leeds, york, b.branch("truro"))
	load.awaitExact()

	// York is away for several lifetimes. The others are killed around the moments at which Leeds renews.
	york.kill()
	for round := range 6 {
		time.Sleep(time.Until(b.identity("leeds").NotAfter()) - brief/2 + 100*time.Millisecond + rand.N(300*time.Millisecond))
		[]*node{leeds, b.hq[0], b.hq[1]}[round%3].crash()
		b.awaitRenewal("leeds")
	}
	if time.Until(b.identity("york").NotAfter()) > 0 {
		t.Fatal("York's certificate has not expired")
	}
	york.start()
	load.awaitExact()

	b.etcd.Kill()
	b.awaitRenewal("leeds")
	b.awaitRenewal("leeds")
	b.etcd.Restart()
	load.finish()

	// The serial number from before all those renewals still revokes it, and it cannot renew its way out.
	b.run("revoke --server http://" + b.hq[1].addr + " " + serial)
	leeds.awaitLog("refuses the branch: its certificate is revoked")
}

// forge makes a branch's identity with a stolen coordinator.pem, as a thief's own coordinator would.
func (b *bed) forge(thief *node, name, file string) {
	b.eventually(func() error {
		out, err := b.command("invite --server http://" + thief.addr + " " + name).Output()
		if err != nil {
			return err
		}
		return b.try(strings.TrimPrefix(string(out), "treetop ") + " --identity " + file + ".pem")
	})
	// To be counted, it must show neither the thief's stamp nor the serial number of a join.
	grant := must(b.identity(thief.name).Certify(b.identity(file).Certificate(), name, "f00", pki.RenewedLifetime))
	text := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: grant.Certificate})
	_, rest := pem.Decode([]byte(b.read(file + ".pem")))
	for block, rest := pem.Decode(rest); block != nil; block, rest = pem.Decode(rest) {
		if block.Type != "TREETOP STAMP" {
			text = append(text, pem.EncodeToMemory(block)...)
		}
	}
	b.check(os.WriteFile(b.path(file+".pem"), text, 0o600))
}

func (b *bed) awaitState(at *node, name string, want client.State) {
	b.Helper()
	api := must(client.New(client.Config{Servers: []string{"http://" + at.addr}}))
	defer api.Close()
	b.eventually(func() error {
		fleet, err := api.Branches(b.Context())
		if err != nil {
			return err
		}
		for _, branch := range fleet.Branches {
			if branch.Name == name && branch.State == want {
				return nil
			}
		}
		return errors.New(name + " is not " + string(want) + " at " + at.name)
	})
}

func TestRotatingShutsOutAThiefAndLosesNothing(t *testing.T) {
	b := newBed(t, pki.RenewedLifetime, "leeds", "york", "truro")
	b.join("leeds")
	b.join("york")
	b.run("pki issue --dir pki truro")
	b.copy("truro.pem", "pki/truro.pem")

	// A thief has coordinator.pem. Leeds is led to dial the thief, who also forges an identity for York.
	b.copy("thief.pem", "pki/coordinator.pem")
	thief := b.coordinator("thief", "")
	b.forge(thief, "york", "forged")
	leeds, york, truro := b.branch("leeds", thief), b.branch("york"), b.branch("truro")
	load := b.startLoad(leeds, york, truro)
	load.awaitExact()
	b.awaitState(thief, "leeds", client.StateUp)

	// York is away through two rotations. The first reaches the coordinators one by one, with no restart.
	york.kill()
	forged := b.branch("forged")
	forged.awaitLog("msg=connected")
	for after := time.Millisecond; !b.interrupt("pki rotate --dir pki --stolen", after); {
		after += after / 2
	}
	b.copy("hq0.pem", "pki/coordinator.pem")
	b.awaitState(thief, "leeds", client.StateDown)
	forged.awaitLog("from a stolen authority")
	b.copy("hq1.pem", "pki/coordinator.pem")
	for _, hq := range b.hq {
		b.awaitState(hq, "york", client.StateDown)
		b.awaitState(hq, "truro", client.StateUp)
	}

	// The second is routine, and nodes are killed all through it.
	b.run("pki rotate --dir pki")
	for _, hq := range b.hq {
		b.copy(hq.name+".pem", "pki/coordinator.pem")
		for _, n := range []*node{leeds, truro, hq, leeds, truro} {
			time.Sleep(rand.N(400 * time.Millisecond))
			n.crash()
		}
	}
	york.start()
	load.finish()

	want := b.identity("hq0").Authority()
	for name, moved := range map[string]bool{"leeds": true, "york": true, "truro": true, "forged": false} {
		if got := b.identity(name).Authority(); (got == want) != moved {
			t.Errorf("%s is under %s, and the coordinators under %s", name, got, want)
		}
	}
	b.awaitState(thief, "leeds", client.StateDown)
}

func TestEtcdRefusesACoordinatorWithoutItsCertificate(t *testing.T) {
	b := newBed(t, pki.RenewedLifetime, "leeds")
	b.copy("bare.pem", "pki/coordinator.pem")
	b.copy("wary.pem", "pki/coordinator.pem")
	wary := b.coordinator("wary", "--etcd "+b.etcd.URL)
	b.coordinator("bare", "--etcd "+b.etcd.URL+" --etcd-ca "+b.etcd.CertFile).awaitLog("cannot answer before catching up with etcd")
	wary.awaitLog("certificate signed by unknown authority")
}

func TestAJoinAtAnotherFleetsShopUsesNothingUp(t *testing.T) {
	b := newBed(t, pki.RenewedLifetime, "leeds")
	b.join("leeds")
	b.run("pki init --dir other")
	b.run("pki issue --dir other leeds")
	join := b.invite("leeds")
	b.wantFailure(join+" --identity other/leeds.pem", "If it is really to change fleets")
	if n := strings.Count(b.read("audit.log"), `"event":"join"`); n != 1 {
		t.Errorf("%d joins were granted, so the working machine is revoked", n)
	}
	b.run(join + " --identity leeds.pem")
}

func TestEachAuditEventSaysWhoAndFromWhere(t *testing.T) {
	b := newBed(t, pki.RenewedLifetime, "leeds")
	b.wantFailure(b.invite("--expires-in 1ms leeds")+" --identity x.pem", "has expired")
	b.join("leeds")
	must(b.api[0].SetSettings(t.Context(), client.Settings{Coordinators: []string{b.hq[0].addr}}))
	must(b.api[0].SetRoster(t.Context(), []byte("name,kbps\nleeds,100000\nyork,128\n"), client.RosterEdit{}))
	audit := b.read("audit.log")
	for _, event := range []string{"refusal", "join", "settings", "roster"} {
		lines := regexp.MustCompile(`.*"event":"`+event+`".*`).FindAllString(audit, -1)
		if len(lines) == 0 {
			t.Errorf("no %s is in the audit log", event)
		}
		for _, line := range lines {
			if !strings.Contains(line, `"who":`) || !strings.Contains(line, `"from":`) {
				t.Errorf("this lacks who or from: %s", line)
			}
		}
	}
}

func TestACoordinatorTakesUpEtcdsNewAuthority(t *testing.T) {
	b := newBed(t, pki.RenewedLifetime, "leeds")
	b.copy("late.pem", "pki/coordinator.pem")
	b.check(os.WriteFile(b.path("ca.crt"), pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: b.identity("late").Certificate().Raw}), 0o600))
	late := b.coordinator("late", fmt.Sprintf("--etcd %s --etcd-ca ca.crt --etcd-cert %s --etcd-key %s", b.etcd.URL, b.etcd.CertFile, b.etcd.KeyFile))
	late.awaitLog("unknown authority")
	b.check(os.WriteFile(b.path("ca.crt"), must(os.ReadFile(b.etcd.CertFile)), 0o600))
	late.awaitLog("waiting for branches")
}
