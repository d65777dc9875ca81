package console

import (
	"fmt"
	"testing"

	"github.com/fernway/treetop/internal/lab/launch"
	"github.com/fernway/treetop/internal/lab/launch/launchtest"
)

// ask puts some text in a field of the question, and asks.
func (b tab) ask(field, text string) {
	b.Helper()
	b.eval(fmt.Sprintf(`document.querySelector("[name=%s]").value = %q`, field, text))
	b.click("#question button.primary")
}

func TestTopKeysOfARealFleet(t *testing.T) {
	t.Parallel()
	b := openTab(t)
	fleet := launchtest.Start(t, launch.Spec{Branches: 2, Links: launch.NoLinks})
	post(t, fleet.Branches[0].URL, "key\tbytes_saved\n/a.mp4\t3\n/b.ts\t2\n/c.js\t1\n")
	b.open(fleet.CoordinatorURLs[0] + "?view=top&wait=10s")
	b.see("#verdict", "Exact Proven over 2 branches")

	b.ask("suffix", ".mp4, .ts")
	b.see("#ranking-scope", "ending in .mp4 or .ts")
	b.await(`[...document.querySelectorAll("#ranking a.key")].map((a) => a.title) + "."`, "/a.mp4,/b.ts.")

	for _, where := range []string{"region=r00, region=nowhere", "region=r00, nowhere"} {
		b.ask("where", where)
		b.see("#verdict", `no branch on the roster has the region "nowhere"`)
		b.ask("where", "")
		b.see("#verdict", "Exact Proven over 2 branches")
	}

	b.click("#to-fleet")
	fleet.Branches[1].Kill()
	b.click("#to-top")
	if shown := b.eval(`document.querySelector("#top-view").innerText.match(/Exact|a\.mp4/)`); shown != "null" {
		t.Errorf("on returning, the page shows %s", shown)
	}
	b.see("#verdict", "Incomplete Top 100 of the 1 branch that answered; 1 is ")
	b.click("#verdict summary")
	b.see("#verdict", "1 of 2 branches answered (not b0001). The rows have their top 100, with their totals.")
	b.see("#verdict", "1 of 2 branches is missing")
}

func TestTopKeysReadsListsAsPeopleTypeThem(t *testing.T) {
	t.Parallel()
	b := openTab(t)
	b.open(startPretend(t, "").url + "?view=fleet")
	const labels = `{region: ["north", "south", "far, far"], size: ["big"]}`
	for call, want := range map[string]string{
		`splitTexts(" .mp4,.ts , .js .css,")`:                         ".mp4|.ts|.js|.css",
		`splitTexts('"w_1,h_2", "a b" c"d')`:                          `w_1,h_2|a b|c"d`,
		`splitWhere("region=north, South,size=big,", ` + labels + `)`: "region=north|region=South|size=big",
		`splitWhere("region = far, far", ` + labels + `)`:             "region=far, far",
		`splitWhere("name != a,b, region!=north", ` + labels + `)`:    "name!=a|name!=b|region!=north",
		`splitWhere("name=a,b, region=", ` + labels + `)`:             "name=a|name=b|region=",
	} {
		if got := b.eval(`(await import("./static/terms.js")).` + call + `.join("|")`); got != want {
			t.Errorf("%s: got %s, want %s", call, got, want)
		}
	}
	b.see("#list-title", "2,400 branches")
	for typed, want := range map[string]string{"region=r00, r01": "100 branches", "Region=R00, name=b0048, b0001": "1 branch", "b0007, clock": "4 branches", "region!=r00, r01": "2,300 branches"} {
		b.eval(fmt.Sprintf(`Object.assign(document.querySelector("#fleet-filter"), {value: %q}).oninput()`, typed))
		b.see("#list-title", want)
	}
}

func TestTopKeysExportsNothingWhileAQuestionIsPending(t *testing.T) {
	t.Parallel()
	p, b := startPretend(t, ""), openTab(t)
	b.open(p.url + "?view=top")
	b.see("#verdict", "Exact")
	b.eval(`(window.saved = [], HTMLAnchorElement.prototype.click = function () { saved.push(this.download) })`)
	b.eval(`document.querySelector("[name=k]").value = 7`)
	b.ask("prefix", "slow")
	b.see("#verdict", "branches")
	b.click("#export")
	close(p.release)
	b.see("#ranking-title", "Top 7")
	b.click("#export")
	if saved := b.eval("saved"); saved != "top-7-bytes_saved-prefix-slow-exact.csv" {
		t.Errorf("exported %s", saved)
	}
}

func TestEveryViewShowsUnverifiedAnswersAndGaps(t *testing.T) {
	t.Parallel()
	p, b := startPretend(t, ""), openTab(t)
	p.mood.Store("unverified")
	const doubt = "Incomplete Unverified for 5 min: this coordinator cannot reach etcd."
	b.open(p.url)
	b.see("#overview-notes", doubt)
	b.open(p.url + "?k=3&key=/a")
	b.see("#verdict", doubt)
	b.see("#verdict", "No row is certain.")
	b.see("#item-body", "this coordinator cannot reach etcd")
	b.photograph("unverified")

	p.mood.Store("gap")
	for path, notes := range map[string]string{"": "#overview-notes", "?k=3": "#verdict"} {
		b.open(p.url + path)
		b.seeInDetails(notes, "1 of 2,400 branches is missing: b0003 (gap).")
		b.seeInDetails(notes, "counts with what it has (b0003: its log has a gap)")
		b.see(notes, "Bytes are those served, and not those fetched, at 1 of 2,400 branches (b0004)")
		b.see("table.sources", "r00 ≥")
	}
	b.photograph("gap")
	b.open(p.url + "?k=3&by=requests&key=/a")
	b.see("#item-body", "≥ 22,500")
}

func TestARowWithNothingBelowItOpensItsKey(t *testing.T) {
	t.Parallel()
	p, b := startPretend(t, ""), openTab(t)
	b.answerWith(`(a) => a.items && Object.assign(a, {items: [{...a.items[0], key: "192.0.2.1/"}]})`)
	b.open(p.url + "?view=top&of=client&depth=1")
	b.see("#ranking", "192.0.2.1/")
	b.click("#ranking a")
	b.see("#item-key", "192.0.2.1/")
}
