//go:build e2e

package e2e

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/branch"
	"github.com/fernway/treetop/internal/coordinator"
	"github.com/fernway/treetop/internal/transport/httpapi"
	"github.com/fernway/treetop/internal/transport/pki"
)

func (n node) awaitRoster(names ...string) {
	n.Helper()
	n.eventually(func() error {
		if _, text := n.do("GET", "/v1/roster", ""); text != string(rosterOf(names...)) {
			return fmt.Errorf("the roster is %q, want %v", text, names)
		}
		return nil
	})
}

func TestTheRosterChangesWithoutARestart(t *testing.T) {
	r := newRig(t, 1, "b1", "b2")
	r.writeRoster("b1")
	c := r.coordinator(0)
	r.branch("b1").send("", 0, "/a", 1)
	r.branch("b2").send("", 0, "/a", 10)
	c.await("b1", client.StateUp)
	c.wantReply("PUT", "/v1/roster", "name,kbps\nb1,fast\n", 400, "line 2")
	first := c.want("", "exact /a=1").RosterVersion

	change := must(c.api.SetRoster(t.Context(), rosterOf("b2"), client.RosterEdit{Remove: true}))(t)
	if got := fmt.Sprint(change.Added, change.Removed); got != "[b2] [b1]" || change.Version != first+1 {
		t.Errorf("got %+v after version %d", change, first)
	}
	c.await("b2", client.StateUp)
	if got := c.want("", "exact /a=10").RosterVersion; got != change.Version {
		t.Errorf("the answer is of version %d", got)
	}
}

func TestARosterDoesOnlyWhatWasAsked(t *testing.T) {
	c := newRig(t, 1, "b1", "b2").coordinator(0)
	c.awaitRoster("b1", "b2")
	slower := []byte(strings.Replace(string(rosterOf("b1", "b2", "b3")), "100000", "128", 1))
	for i, step := range []struct {
		roster []byte
		edit   client.RosterEdit
		want   string
	}{
		{rosterOf("b1"), client.RosterEdit{IfVersion: 1, Overwrite: true}, "HTTP 409"},
		{slower, client.RosterEdit{Remove: true}, "HTTP 428"},
		{rosterOf("b1", "b2", "b3"), client.RosterEdit{}, "{2 3 [b3] [] [] true}"},
		{slower, client.RosterEdit{IfVersion: 1, Remove: true, Overwrite: true}, "HTTP 412"},
		{slower, client.RosterEdit{IfVersion: 2}, "{3 3 [] [] [b1] true}"},
		{slower, client.RosterEdit{IfVersion: 2}, "{3 3 [] [] [] true}"}, // as after a lost reply
		{rosterOf("b1"), client.RosterEdit{Remove: true, Overwrite: true}, "{4 1 [] [b2 b3] [b1] true}"},
	} {
		if got := fmt.Sprint(c.api.SetRoster(t.Context(), step.roster, step.edit)); !strings.Contains(got, step.want) {
			t.Errorf("step %d: got %s, want %s", i, got, step.want)
		}
	}
	if _, version, err := c.api.Roster(t.Context()); err != nil || version != 4 {
		t.Errorf("got version %d, %v", version, err)
	}
}

func TestTheRosterFileAppliesOnlyWhenEditedOrAsked(t *testing.T) {
	r := newRig(t, 1, "b1")
	c := r.coordinator(0)
	c.awaitRoster("b1")
	must(c.api.SetRoster(t.Context(), rosterOf("b2"), client.RosterEdit{Remove: true}))(t)
	c.stop()

	opened := r.openCoordinator(r.coordinatorConfig(0))
	c = r.run(opened.URL(), opened.Run)
	c.awaitRoster("b2")
	r.check(opened.ReloadRoster(t.Context()))
	c.awaitRoster("b1")
	r.check(os.WriteFile(r.path("roster.csv"), []byte("half a fi"), 0o600))
	if opened.ReloadRoster(t.Context()) == nil {
		t.Error("a broken file was applied")
	}
	c.awaitRoster("b1")
	c.stop()

	r.writeRoster("b3")
	r.coordinator(0).awaitRoster("b3")
}

func TestCertificatesAreRevokedAndRenewedWithoutARestart(t *testing.T) {
	r := newRig(t, 1, "b1")
	must(r.authority.Issue("b1", 24*time.Hour))(t)
	c := r.coordinator(0)
	r.branch("b1").send("", 0, "/a", 1)
	old := c.await("b1", client.StateUp, "certificate_expiring").Serial
	c.wantReply("POST", "/v1/revocations", `{"serial": "b1.pem"}`, 400, "hexadecimal")
	must(c.api.Revoke(t.Context(), client.RevocationRequest{Serial: "00" + strings.ToUpper(old), Reason: "stolen"}))(t)
	c.want("", "incomplete b1:unreachable")

	c.stop()
	c = r.coordinator(0)
	c.await("b1", client.StateDown, "certificate_refused")
	must(r.authority.Issue("b1", pki.DefaultLifetime))(t)
	if c.await("b1", client.StateUp).Serial == old {
		t.Error("the revoked certificate is in use")
	}
	c.want("", "exact /a=1")
}

func TestOnlyABranchsCertificateIsCalledRevoked(t *testing.T) {
	r := newRig(t, 1, "b1")
	certificate := func(path string, err error) client.RevocationRequest {
		cert := must(pki.Load(must(path, err)(t)))(t).Certificate()
		return client.RevocationRequest{Serial: pki.Serial(cert), Certificate: cert.Raw, Reason: "stolen"}
	}
	oldCoordinator := certificate(r.authority.Path(pki.Coordinator), nil)
	coordinator := certificate(r.authority.IssueCoordinator(pki.DefaultLifetime))
	stranger := certificate(must(pki.Init(r.path("other")))(t).Issue("b1", pki.DefaultLifetime))
	stolen := certificate(r.authority.Path("b1"), nil)
	c := r.coordinator(0)
	c.awaitRoster("b1")
	for _, refused := range []struct {
		request client.RevocationRequest
		want    string
	}{
		{client.RevocationRequest{Serial: "abc"}, "knows of no branch"},
		{client.RevocationRequest{Serial: stolen.Serial}, "--dir"},
		{client.RevocationRequest{Serial: coordinator.Serial, Force: true}, "a coordinator's"},
		{oldCoordinator, "a coordinator's"},
		{stranger, "of this fleet"},
		{client.RevocationRequest{Serial: "abc", Certificate: stolen.Certificate}, "not abc"},
	} {
		if _, err := c.api.Revoke(t.Context(), refused.request); err == nil || !strings.Contains(err.Error(), refused.want) {
			t.Errorf("got %v, want an error with %q", err, refused.want)
		}
	}
	c.wantReply("GET", "/v1/revocations", "", 200, `[]`)

	// The branch has never connected. Asking again tells of the revocation that is stored.
	first := must(c.api.Revoke(t.Context(), stolen))(t)
	if again := must(c.api.Revoke(t.Context(), client.RevocationRequest{Serial: stolen.Serial}))(t); first.Branch != "b1" || *again != *first {
		t.Errorf("got %+v, and then %+v", first, again)
	}
	r.branch("b1")
	c.await("b1", client.StateDown, "certificate_refused")
}

func TestStrangersAreNotCounted(t *testing.T) {
	r := newRig(t, 1, "b1", "b2")
	c := r.coordinator(0)
	other := must(pki.Init(r.path("other")))(t)
	stranger := must(pki.Load(must(other.Issue("b1", pki.DefaultLifetime))(t)))(t)
	r.branch("b1", func(c *branch.Config) { c.Identity = stranger }).send("", 0, "/a", 1)
	r.branch("b2")
	c.await("b2", client.StateUp)
	if answer := c.want("", "incomplete b1:unreachable"); answer.UnlistedUpper != nil || answer.Missing[0].LastContact != nil {
		t.Errorf("something is known of a branch that never connected: %+v", answer)
	}
}

func TestNodesRefuseToStartOnAMistake(t *testing.T) {
	r := newRig(t, 2, "b1", "b2")
	r.coordinator(0)
	r.branch("b1")
	r.branch("b2").stop()
	r.coordinator(1).stop()
	other := must(pki.Init(r.path("other")))(t)
	openBranch := func(name string, change func(*branch.Config)) error {
		config := r.branchConfig(name)
		change(&config)
		_, err := branch.Open(config)
		return err
	}
	openCoordinator := func(change func(*coordinator.Config)) error {
		config := r.coordinatorConfig(1)
		change(&config)
		_, err := coordinator.Open(config)
		return err
	}
	for _, c := range []struct {
		want string
		err  error
	}{
		{"in use", openBranch("b1", func(*branch.Config) {})},
		{"b2", openBranch("b1", func(c *branch.Config) { c.Dir = r.path("b2") })},
		{"belongs to a coordinator", openBranch("b2", func(c *branch.Config) { c.Dir = r.path("coordinator0") })},
		{"belongs to a branch", openCoordinator(func(c *coordinator.Config) { c.Dir = r.path("b2") })},
		{"a coordinator's", openBranch("b2", func(c *branch.Config) { c.Identity = r.coordinatorConfig(0).Identity })},
		{"not a loopback", openBranch("b2", func(c *branch.Config) { c.HTTP.Addr, c.Dir = ":0", r.path("untouched") })},
		{"in use", openCoordinator(func(c *coordinator.Config) { c.Dir = r.path("coordinator0") })},
		{"in use", openCoordinator(func(c *coordinator.Config) { c.BranchAddr = r.addrs[0] })},
		{"another fleet", openCoordinator(func(c *coordinator.Config) { c.Identity = must(pki.Load(other.Path(pki.Coordinator)))(t) })},
		{"the branch b1", openCoordinator(func(c *coordinator.Config) { c.Identity = r.branchConfig("b1").Identity })},
		{"--roster", openCoordinator(func(c *coordinator.Config) { c.RosterFile, c.Dir = r.path("none.csv"), r.path("untouched") })},
	} {
		if c.err == nil || !strings.Contains(c.err.Error(), c.want) {
			t.Errorf("got %v, want an error with %q", c.err, c.want)
		}
	}
	if _, err := os.Stat(r.path("untouched")); !errors.Is(err, os.ErrNotExist) {
		t.Error("a node that did not start made its folder")
	}
	// Those that failed hold nothing.
	r.coordinator(1)
	r.branch("b2")
}

func TestEachRouteNeedsItsRight(t *testing.T) {
	r := newRig(t, 1, "b1")
	tokens := map[httpapi.Right]string{}
	for _, right := range []httpapi.Right{httpapi.Ask, httpapi.Ingest, httpapi.Admin} {
		tokens[right] = must(httpapi.AddToken(r.path("tokens"), httpapi.Token{Name: string(right), Rights: []httpapi.Right{right}}))(t)
	}
	config := r.coordinatorConfig(0)
	config.HTTP.Tokens = r.path("tokens")
	opened := r.openCoordinator(config)
	c, b := r.run(opened.URL(), opened.Run), r.branch("b1", func(c *branch.Config) { c.HTTP = config.HTTP })
	c.awaitReady()
	for _, route := range []struct {
		node
		method, path string
		needs        httpapi.Right
	}{
		{c, "GET", "/v1/top", httpapi.Ask}, {c, "GET", "/v1/item", httpapi.Ask}, {c, "GET", "/v1/branches", httpapi.Ask},
		{c, "GET", "/v1/fleet", httpapi.Ask}, {c, "GET", "/v1/questions", httpapi.Ask}, {c, "GET", "/v1/roster", httpapi.Ask},
		{c, "PUT", "/v1/roster", httpapi.Admin}, {c, "POST", "/v1/revocations", httpapi.Admin}, {c, "GET", "/debug/marks", httpapi.Admin},
		{c, "POST", "/v1/branches/b1/accept-loss", httpapi.Admin},
		// These need two rights, which no token here has.
		{c, "GET", "/v1/top?plan=tput", ""}, {c, "GET", "/v1/top?cold=true", ""},
		{b, "POST", "/v1/updates", httpapi.Ingest}, {b, "GET", "/v1/producers/p", httpapi.Ingest}, {b, "GET", "/v1/backup", httpapi.Admin},
	} {
		route.wantReply(route.method, route.path, "", 401, "token")
		for has, token := range tokens {
			route.token = token
			if status, text := route.do(route.method, route.path, ""); (status == 403) == (has == route.needs) {
				t.Errorf("%s %s with %s: got %d %s", route.method, route.path, has, status, text)
			}
		}
	}
}
