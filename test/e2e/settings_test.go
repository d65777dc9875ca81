//go:build e2e

package e2e

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/branch"
	"github.com/fernway/treetop/internal/lab/etcdtest"
	"github.com/fernway/treetop/internal/ship"
	"github.com/fernway/treetop/internal/ship/accesslog"
	"github.com/fernway/treetop/internal/ship/oldlogs"
)

func (r *rig) changeSettings(c node, change func(*client.Settings)) {
	admin := must(client.New(client.Config{Servers: []string{c.url}}))(r)
	defer admin.Close()
	settings := must(admin.Settings(r.Context()))(r)
	change(settings)
	must(admin.SetSettings(r.Context(), *settings))(r)
}

func TestASettingThatAChangeLeavesOutStays(t *testing.T) {
	r := newRig(t, 1, "b1")
	c := r.coordinator(0)
	c.awaitReady()
	all := client.Settings{
		Coordinators: r.addrs, Params: client.Params{DropParams: []string{"a", "b"}},
		Zones: client.Zones{Zone: "Europe/Berlin"}, MinCoverage: "99%", PersonalSeconds: 3600,
	}
	all.Version = must(c.api.SetSettings(t.Context(), all))(t).Version
	c.wantReply("PUT", "/v1/settings", `{"version":1,"drop_params":["stale"]}`, 412, "")
	if got := must(c.api.Settings(t.Context()))(t); !reflect.DeepEqual(*got, all) {
		t.Fatalf("after a refused change the settings are %+v", got)
	}
	c.wantReply("PUT", "/v1/settings", fmt.Sprintf(`{"version":%d,"drop_params":["token"]}`, all.Version), 200, "")
	got := must(c.api.Settings(t.Context()))(t)
	all.Version, all.DropParams = got.Version, []string{"token"}
	if !reflect.DeepEqual(*got, all) {
		t.Fatalf("the settings are %+v", got)
	}
	// This is how a program of an earlier release asks to clear one.
	c.wantReply("PUT", "/v1/settings", fmt.Sprintf(`{"version":%d,"drop_params":["token"]}`, all.Version), 400, "personal_seconds")
	if got := must(c.api.SetSettings(t.Context(), client.Settings{Version: all.Version}))(t); !reflect.DeepEqual(*got, client.Settings{Version: got.Version, PersonalSince: got.PersonalSince, Unwitnessed: got.Unwitnessed}) {
		t.Fatalf("the client's empty settings have left %+v", got)
	}
}

func TestBranchesLearnOfAnAddedCoordinator(t *testing.T) {
	r := newRig(t, 2, "b1", "b2")
	r.etcd = []string{etcdtest.Start(t).URL}
	onlyFirst := func(config *branch.Config) { config.Coordinators = r.addrs[:1] }
	first, b1 := r.coordinator(0), r.branch("b1", onlyFirst)
	b1.send("p", 1, "/a", 3)
	first.await("b1", client.StateUp)
	second := r.coordinator(1)

	r.changeSettings(first, func(s *client.Settings) { s.Coordinators = r.addrs })
	second.await("b1", client.StateUp)
	r.branch("b2", onlyFirst).send("p", 1, "/a", 4) // it was away during the change
	second.await("b2", client.StateUp)

	first.stop()
	b1.stop()
	second.await("b1", client.StateDown)
	r.branch("b1", onlyFirst)
	second.await("b1", client.StateUp)
	second.want("", "exact /a=7")

	// A branch's own coordinator stays, whatever the settings say.
	first = r.coordinator(0)
	first.await("b1", client.StateUp)
	first.await("b2", client.StateUp)
	r.changeSettings(first, func(s *client.Settings) { s.Coordinators = nil })
	second.await("b1", client.StateDown)
	first.want("", "exact /a=7")
}

func TestParametersAreDroppedByTheFleetsSetting(t *testing.T) {
	r := newRig(t, 1, "b1")
	c, b := r.coordinator(0), r.branch("b1")
	c.await("b1", client.StateUp)
	toBranch := must(client.New(client.Config{Servers: []string{b.url}}))(t)
	rules := accesslog.Rules{Counters: []string{"requests"}}
	request := func(log, url string, at time.Time) {
		file := must(os.OpenFile(r.path(log), os.O_APPEND|os.O_CREATE|os.O_WRONLY, 0o644))(t)
		must(fmt.Fprintf(file, "10.0.0.1 - - [%s] \"GET %s HTTP/1.1\" 200 5\n", at.Format("02/Jan/2006:15:04:05 -0700"), url))(t)
		r.check(file.Close())
	}
	awaitTotal := func(key string, want uint64) {
		r.eventually(func() error {
			answer := c.top("by=requests")
			for _, item := range answer.Items {
				if item.Key == key && uint64(item.Lower) == want {
					return nil
				}
			}
			return fmt.Errorf("got %s, want %s=%d", summary(answer), key, want)
		})
	}
	startShipper := func() node {
		config := ship.Config{Log: r.path("access.log"), Dir: r.path("outbox"), Name: "nginx", Rules: rules, Client: toBranch, Logger: r.logger("shipper")}
		return r.run(b.url, func(ctx context.Context) error { return ship.Run(ctx, config) })
	}

	r.changeSettings(c, func(s *client.Settings) { s.DropParams = []string{"token"} })
	began := time.Now() // the followed log must go on from the imported one, or the time between is a gap
	request("earlier", "/a?v=1&token=w", began.Add(-30*time.Second))
	must(oldlogs.Import(t.Context(), oldlogs.Config{Client: toBranch, Paths: []string{r.path("earlier")}, Rules: rules}))(t)
	request("access.log", "/a?v=1&token=x", began)
	shipper := startShipper()
	awaitTotal("/a?v=1", 2)

	r.changeSettings(c, func(s *client.Settings) { s.DropParams = []string{"token", "v"} })
	r.eventually(func() error {
		request("access.log", "/b?v=1&token=y", time.Now())
		if answer := c.top("by=requests&suffix=/b"); len(answer.Items) == 0 {
			return fmt.Errorf("the running shipper has not taken the change: %s", summary(answer))
		}
		return nil
	})

	// A branch on a new disk has no settings until it meets a coordinator.
	shipper.stop()
	b.stop()
	c.stop()
	r.check(os.RemoveAll(filepath.Dir(must(filepath.Glob(r.path("*/fleet-settings")))(t)[0])))
	b = r.branch("b1")
	toBranch = must(client.New(client.Config{Servers: []string{b.url}}))(t)
	once := ship.Config{Log: r.path("access.log"), Dir: r.path("outbox"), Name: "nginx", Rules: rules, Client: toBranch, Logger: r.logger("shipper"), Once: true}
	for range 2 { // the first may read its line before it has asked the branch
		request("access.log", "/d?token=y", time.Now())
		r.check(ship.Run(t.Context(), once))
	}
	c = r.coordinator(0)
	c.await("b1", client.StateBehind, "behind")
	must(c.api.AcceptLoss(t.Context(), "b1", "a test"))(t) // of the import
	c.await("b1", client.StateUp)
	c.want("by=requests&prefix=/d", "exact /d=2")

	rules.KeepParams = []string{"token"}
	request("access.log", "/c?v=1&token=z", time.Now())
	startShipper()
	awaitTotal("/c?token=z", 1)
}

func TestBadSettingsAreRefused(t *testing.T) {
	r := newRig(t, 1, "b1")
	c, _ := r.coordinator(0), r.branch("b1")
	c.awaitReady()
	c.wantReply("PUT", "/v1/settings", `{"drop_params": ["a"]}`, 200, `"a"`)
	c.wantReply("PUT", "/v1/settings", `{"drop_params": ["a"]}`, 200, `"a"`)
	c.wantReply("PUT", "/v1/settings", `{"drop_params": ["b"]}`, 412, "meanwhile")
	c.wantReply("PUT", "/v1/settings", ``, 412, "meanwhile")
	for body, complaint := range map[string]string{
		`{"coordinators": ["hq2"]}`:                    "HOST:PORT",
		`{"coordinators": ["https://hq2:7070"]}`:       "HOST:PORT",
		`{"coordinators": ["0.0.0.0:7070"]}`:           "HOST:PORT",
		`{"coordinators": ["hq2:7070", "hq2:7070"]}`:   "twice",
		`{"drop_params": ["a=b"]}`:                     "a name such as",
		`{"drop_params": ["a"], "keep_params": ["b"]}`: "only one",
		fmt.Sprintf(`{"drop_params": ["%02000d"]}`, 0): "1024 bytes",
	} {
		c.wantReply("PUT", "/v1/settings", body, 400, complaint)
	}
	c.wantReply("GET", "/v1/settings", "", 200, `"a"`)
}
