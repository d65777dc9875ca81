//go:build e2e

package e2e

import (
	"bytes"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/branch"
	"github.com/fernway/treetop/internal/branch/store"
	"github.com/fernway/treetop/internal/coordinator"
	"github.com/fernway/treetop/internal/transport/httpapi"
)

const withSpaces = "of\tkey\trequests\tbytes_saved\n"

// One text is a key of three spaces, and no question, sum, lookup or history of one may see the others.
func TestNoSpaceSeesAnothersKeys(t *testing.T) {
	r := newRig(t, 1, "b1", "b2")
	r.setHour(0)
	c, b1, b2 := r.coordinator(0), r.branch("b1"), r.branch("b2")
	c.await("b1", client.StateUp)
	c.await("b2", client.StateUp)
	b1.post(withSpaces + "\t502/a\t1\t1\nstatus\t502/a\t1\t10\nstatus\t503/a\t1\t20\ntype\t502/a\t1\t100\n")
	b2.wantReply("POST", "/v1/updates", `{"updates": [{"key": "/b", "bytes_saved": 2}, {"of": "status", "key": "502/b", "bytes_saved": 30},
		{"key": "502/a", "of": "type", "bytes_saved": 200}]}`, 200, "", "Content-Type", "application/json")
	r.setHour(1)
	b1.post(withSpaces + "status\t502/a\t1\t40\n")
	b1.wantReply("POST", "/v1/updates", withSpaces+"\t/lost\t1\t1\nstatus\tlost\t1\t1\ncolour\tred\t1\t1\n", 400, "line 4: of must be one of")

	ask := func() {
		t.Helper()
		for range 2 { // the second builds on the first's reports
			c.want("", "exact /b=2 502/a=1")
			c.want("of=status", "exact 502/a=50 502/b=30 503/a=20")
			c.want("of=type", "exact 502/a=300")
			c.want("of=status&depth=1", "exact 502/=80 503/=20")
			c.want("of=status&prefix=502/&suffix=a&where=name=b1", "exact 502/a=50")
			c.want("of=status&last=30m", "exact 502/a=40")
		}
		for of, want := range map[string][3]client.Count{"": {1, 3, 0}, "status": {50, 100, 40}, "type": {300, 300, 0}} {
			q := client.Question{Of: of, Wait: time.Minute}
			one := must(c.api.Item(t.Context(), "502/a", q))(t)
			all := must(c.api.Traffic(t.Context(), client.TrafficQuestion{Question: q}))(t)
			hours := must(c.api.History(t.Context(), client.HistoryQuestion{Of: of, Points: 2, Wait: time.Minute}))(t)
			got := [3]client.Count{one.Totals["bytes_saved"], all.Total.Counters["bytes_saved"].Lower, hours.Points[1].Lower["bytes_saved"]}
			if got != want || one.Of != of || all.Of != of || all.Status != client.Exact {
				t.Errorf("of %q: the key, the sum and the last hour are %v, want %v; %s of %q", of, got, want, all.Status, all.Of)
			}
		}
	}
	ask()
	b1.post(withSpaces + "status\t502/a\t1\t0\n") // so that only the last report has its third batch
	c.want("of=status", "exact 502/a=50 502/b=30 503/a=20")
	b1.stop()
	c.await("b1", client.StateDown)
	// What bounds b1's objects must not bound a space that it has never been asked about.
	if a := c.top("of=status"); a.UnlistedUpper == nil || a.Items[0].Key != "502/a" || a.Items[0].Lower != 50 || a.Snapshots["b1"].Seq != 3 {
		t.Errorf("its last report should bound it: %+v", a)
	}
	if a := c.top("of=type&by=requests"); a.UnlistedUpper != nil {
		t.Errorf("nothing should bound it: %+v", a)
	}
	b1 = r.branch("b1")
	c.await("b1", client.StateUp)
	ask()
	c.wantReply("GET", "/v1/top?of=colour", "", 400, "of must be one of status, type, origin, client, agent")
}

func TestASpaceThatWasNotCountedIsNoExactZero(t *testing.T) {
	r := newRig(t, 1, "b1", "b2")
	r.setHour(0)
	c, b1, b2 := r.coordinator(0), r.branch("b1"), r.branch("b2")
	c.await("b1", client.StateUp)
	c.await("b2", client.StateUp)
	b1.post(withSpaces + "\t/a\t1\t1\ntype\timage/png\t1\t1\n")
	b2.send("", 0, "/a", 2)
	a := c.want("of=type", "incomplete b2:behind")
	if m := a.Missing[0]; !m.NotCounted || !m.Answered() || a.UnlistedUpper != nil || a.Items[0].Lower != 1 || a.Items[0].Upper != nil {
		t.Errorf("got %+v, %+v", m, a.Items)
	}
	traffic := must(c.api.Traffic(t.Context(), client.TrafficQuestion{Question: client.Question{Of: "type", Wait: time.Minute}}))(t)
	if traffic.Status == client.Exact || traffic.Total.Counters["requests"].Upper != nil {
		t.Errorf("got %+v", traffic.Total)
	}

	r.setHour(1)
	b2.post(withSpaces + "\t/a\t1\t4\ntype\timage/png\t1\t4\n")
	a = c.want("of=type", "exact image/png=5")
	if since := a.CountedSince["bytes_saved"]; a.PartlyCounted["bytes_saved"].Branches != 1 || since.Sub(r.now()).Abs() > time.Minute {
		t.Errorf("got %+v", a.Coverage)
	}
	if a := c.want("of=type&last=30m", "exact image/png=4"); len(a.PartlyCounted) > 0 {
		t.Errorf("got %+v", a.Coverage)
	}
	c.want("of=type&until="+noon.Add(time.Hour).Format(time.RFC3339), "incomplete b2:behind")
	if a := c.want("", "exact /a=7"); len(a.PartlyCounted) > 0 {
		t.Errorf("the objects have %+v", a.Coverage)
	}
}

// holding returns an error that names a file of the rig with some text in it, if there is one.
func (r *rig) holding(text string) error {
	return filepath.WalkDir(r.dir, func(path string, _ fs.DirEntry, _ error) error {
		if data, _ := os.ReadFile(path); bytes.Contains(data, []byte(text)) { // a folder, or a file that has just gone, has none
			return fmt.Errorf("%s has %q", path, text)
		}
		return nil
	})
}

func TestPersonalDataIsKeptOnlyAsTheFleetSays(t *testing.T) {
	r := newRig(t, 1, "b1")
	r.setHour(0)
	c, b := r.coordinator(0), r.branch("b1")
	c.await("b1", client.StateUp)
	visit := func(till string) string { return withSpaces + "\t/a\t1\t1\nclient\t" + till + "\t1\t1\n" }
	keepFor := func(retention time.Duration) {
		r.changeSettings(c, func(s *client.Settings) { s.PersonalSeconds = int64(retention.Seconds()) })
		r.eventually(func() error {
			if told, err := b.api.Namesakes(t.Context(), "x"); err != nil || told.PersonalSeconds != int64(retention.Seconds()) {
				return fmt.Errorf("the branch has %+v, %v", told, err)
			}
			return nil
		})
		c.top("") // it has acted on them by the time that it answers this
	}
	b.wantReply("POST", "/v1/updates", visit("while-off"), 200, `"withheld":"client"`)
	r.check(r.holding("while-off"))
	for _, path := range []string{"/v1/top?of=client", "/v1/item?of=agent&key=a", "/v1/traffic?of=client", "/v1/history?of=client"} {
		c.wantReply("GET", path, "", 400, "treetop settings personal=")
	}

	keepFor(2 * time.Hour)
	r.setHour(1)
	b.post(visit("first-till"))
	c.want("of=client", "exact first-till=1")
	c.want("of=client&last=2h", "incomplete b1:behind")
	r.setHour(3)
	b.post(visit("other-till"))
	c.want("of=client", "exact first-till=1 other-till=1")
	r.setHour(4)
	b.send("", 0, "/a", 1)
	r.eventually(func() error { return r.holding("first-till") })
	if a := c.want("of=client", "exact other-till=1"); a.KeptSince == nil || *a.Snapshots["b1"].SinceSeq != 2 {
		t.Errorf("got %+v, %+v", a.Coverage, a.Snapshots)
	}
	c.want("of=client&last=3h", "incomplete b1:behind")

	keepFor(0)
	r.eventually(func() error { return r.holding("other-till") })
	c.stop() // which saves all that it keeps
	r.check(r.holding("other-till"))
	r.coordinator(0).want("", "exact /a=4")
}

// Each story ends with a branch that has not heard of the present setting from its start, or never hears it.
func TestPersonalDataGoesFromABranchThatWasAway(t *testing.T) {
	const till = "198.51.100.77"
	// The fleet's store dates a change of the settings by the real clock.
	setClock := func(r *rig, hours time.Duration) { r.clock.Store(time.Now().Add(hours * time.Hour).Unix()) }
	keepFor := func(r *rig, c node, retention time.Duration) {
		r.changeSettings(c, func(s *client.Settings) { s.PersonalSeconds = int64(retention.Seconds()) })
	}
	for name, story := range map[string]func(r *rig, c, b node){
		"it is restored, and has no link": func(r *rig, c, b node) {
			backup := must(b.api.Backup(r.Context()))(r.T)
			must(store.Restore(vfs.Default, r.path("restored"), backup))(r.T)
			r.check(backup.Close())
			b.stop()
			c.stop()
			r.copyDir("b1", "restored")
			r.wipe("restored")
			setClock(r, 5)
			r.branch("b1")
		},
		"it was off while the setting was": func(r *rig, c, b node) {
			b.stop()
			keepFor(r, c, 0)
			keepFor(r, c, 5*time.Hour)
			setClock(r, 0)
			r.branch("b1")
		},
		"it has taken a timed backup": func(r *rig, _, b node) {
			b.stop()
			r.branch("b1", func(c *branch.Config) { c.BackupDir, c.BackupEvery = r.path("backups"), time.Second })
			r.eventually(func() error {
				_, err := os.Stat(r.path("backups/backup-000001.tar"))
				return err
			})
			r.check(os.Link(r.path("backups/backup-000001.tar"), r.path("kept.tar")))
			setClock(r, 5)
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 1, "b1")
			setClock(r, -1)
			c, b := r.coordinator(0), r.branch("b1")
			c.await("b1", client.StateUp)
			keepFor(r, c, 5*time.Hour)
			r.eventually(func() error {
				_, err := os.Stat(r.path("b1/" + store.SettingsText))
				return err
			})
			c.top("") // it has acted on them by the time that it answers this
			b.post(withSpaces + "\t/a\t1\t1\nclient\t" + till + "\t1\t1\n")
			c.want("of=client", "exact "+till+"=1")
			story(r, c, b)
			r.eventually(func() error { return r.holding(till) })
		})
	}
}

func TestPersonalDataWaitsUntilABranchHasHeardTheSettings(t *testing.T) {
	r := newRig(t, 1, "b1")
	b, visit := r.branch("b1"), withSpaces+"\t/a\t1\t1\nagent\ttoo-early\t1\t1\n"
	b.wantReply("POST", "/v1/updates", visit, 503, "whether it may keep clients and agents")
	b.post(withSpaces + "\t/a\t1\t1\nstatus\t200/\t1\t1\n")
	c := r.coordinator(0)
	c.await("b1", client.StateUp)
	c.want("", "exact /a=1")
	b.wantReply("POST", "/v1/updates", visit, 200, `"withheld":"agent"`)
	r.check(r.holding("too-early"))
}

func TestPersonalDataNeedsItsOwnRight(t *testing.T) {
	r := newRig(t, 1, "b1")
	tokens := map[string]string{}
	for _, rights := range []string{"ask", "personal", "ask,personal", "ask,admin"} {
		token := httpapi.Token{Name: strings.ReplaceAll(rights, ",", "-"), Rights: must(httpapi.ParseRights(strings.Split(rights, ",")))(t)}
		tokens[rights] = must(httpapi.AddToken(r.path("tokens"), token))(t)
	}
	c := r.coordinator(0, func(config *coordinator.Config) { config.HTTP.Tokens = r.path("tokens") })
	r.branch("b1")
	c.token = tokens["ask,admin"]
	c.awaitReady()
	c.wantReply("PUT", "/v1/settings", `{"version": 0, "personal_seconds": 3600}`, 200, "3600", "Content-Type", "application/json")
	for rights, token := range tokens {
		c.token = token
		want := map[bool]int{true: 200, false: 403}
		for _, path := range []string{"/v1/top?of=client", "/v1/top?of=%61gent", "/v1/item?of=client&key=a", "/v1/traffic?of=agent", "/v1/history?of=client"} {
			c.wantReply("GET", path, "", want[rights == "ask,personal"], "")
		}
		c.wantReply("GET", "/v1/top?of=status", "", want[rights != "personal"], "")
	}
}

func TestAnImportCountsByStatusButNotByClient(t *testing.T) {
	r := newRig(t, 1, "b1")
	r.setMinute(1)
	c, b := r.coordinator(0), r.branch("b1")
	c.await("b1", client.StateUp)
	r.changeSettings(c, func(s *client.Settings) { s.PersonalSeconds = 30 * 86400 })
	text := oldLog("/a", daysAgo(3), daysAgo(1))
	must(b.importLogs(map[string][]byte{"a.log": bytes.Replace(text, []byte(" 200 "), []byte(" 502 "), 10)}))(t)
	c.want("of=status&by=errors_5xx", "exact 502/a=10")
	c.want("of=status&"+between(daysAgo(2), daysAgo(1)), "exact 200/=1440")
	c.want("of=type", "incomplete b1:behind")
	c.want("of=client", "incomplete b1:behind")
	c.wantReply("GET", "/v1/report?of=status", "", 400, "unknown parameter")
}

func TestStandingQuestionsTakeEverySpaceThatIsNotPersonal(t *testing.T) {
	r := newRig(t, 1, "b1")
	c := r.coordinator(0, r.standing("objects k=5\nstatuses k=5&of=status\n"))
	r.branch("b1").post(withSpaces + "\t/a\t1\t1\nstatus\t200/\t1\t1\n")
	metrics := c.url + "/metrics/standing"
	r.awaitPage(metrics, `(?s)lower{[^}]*key="/a",question="objects"} 1.*lower{[^}]*key="200/",question="statuses"} 1`)
	if _, page := c.do("GET", "/metrics/standing", ""); strings.Count(page, "treetop_standing_lower{") != 2 {
		t.Error(page)
	}
	r.standing("tills k=5&of=client\n")
	r.awaitPage(metrics, `file_valid 0`)
}
