package console

import (
	"strings"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
)

func TestAnItemsRegionsAreLowerBoundsWhileABranchIsMissing(t *testing.T) {
	t.Parallel()
	p, b := startPretend(t, ""), openTab(t)
	p.mood.Store("bounded")
	b.open(p.url + "?k=3&by=requests&key=/a")
	b.see("#item-body", "Requests by region r00 50 branches ≥ ")
	b.see("#item-body", "Requests by branch b0000 r00 90,000 ≈ ")
	b.see("#sources", "≈ 4.08%")
}

func TestTheOverviewHasNotFedFromEveryPanel(t *testing.T) {
	t.Parallel()
	p, b := startPretend(t, ""), openTab(t)
	p.mood.Store("unfed")
	b.open(p.url)
	b.see("#overview-notes", "far behind at 2 of 2,400 branches (b0002, b0009)")
}

func TestTheOverviewSaysThatItsCoordinatorHangs(t *testing.T) {
	t.Parallel()
	p, b := startPretend(t, ""), openTab(t)
	p.mood.Store("frozen")
	b.open(p.url)
	b.see("#overview-notes", "The coordinator is not answering.")
	b.see("#summary", "Branches up unknown")
}

func TestTheExportSaysHowManyBranchesAreNotFed(t *testing.T) {
	t.Parallel()
	b := openTab(t)
	b.open(startPretend(t, "").url + "?view=top")
	a := client.Answer{Status: client.Exact, By: "requests", Items: []client.Item{{Rank: 1, Key: "/a"}}}
	a.NotFed = []string{"leeds", "york"}
	if file := b.call("csv.js", "m.csv", time.Now(), a, []string{}); !strings.Contains(file, ",not_fed,unverified,gaps,bytes_served,") || !strings.Contains(file, "Z,,2,,0,0,") {
		t.Error(file)
	}
}

func TestASumThatRestsOnASampleIsMarked(t *testing.T) {
	t.Parallel()
	b := openTab(t)
	b.open(startPretend(t, "").url + "?view=top")
	a := client.Answer{Status: client.Exact, By: "requests", TrafficIsEstimate: true, AllTraffic: 2_500_000}
	if share := b.call("figure.js", `(a) => m.percentage(m.shareOf(m.ofTop.ranked(a, {lower: "1750000", upper: "1750000"}), m.ofTop.traffic(a)))`, time.Now(), a); share != "≈ 70.00%" {
		t.Errorf("the share is %q", share)
	}
	if sum := b.call("figure.js", "(a) => m.trafficFigure(a.by, m.ofTop.traffic(a))", time.Now(), a); sum != "≈ 2.5 million" {
		t.Errorf("the sum is %q", sum)
	}
}

func TestEveryViewNamesALossThatWasWrittenOff(t *testing.T) {
	t.Parallel()
	p, b := startPretend(t, ""), openTab(t)
	p.mood.Store("written off")
	b.moveTo("UTC")
	const note = "Counts were lost and written off at 1 of 2,400 branches (b0001 before Wed 4 Mar 2020 09:00 UTC)"
	b.open(p.url)
	b.see("#overview-notes", note)
	b.see("#summary", "Requests ≥ 60 million")
	b.see("#summary", "Hit ratio ≈ 90.0%")

	b.open(p.url + "?k=3&key=/a")
	b.see("#verdict", note)
	b.see("#ranking tbody tr", "≥ 2.400 TB ≈ 4.00%")
	b.see("#item-body", note)
	b.see("#item-body", "b0000 r00 270.0 GB")
	b.see("#item-body", "b0001 r01 ≥ 135.0 GB")
	b.see("#item-body .history", note)
	b.await(`document.querySelector("#item-body .column.unsure:nth-child(3)")?.ariaLabel`, "unknown; some counts were written off")
	b.photograph("written-off")

	b.open(p.url + "?view=fleet&colour=counter:requests")
	b.see("#fleet-notes", note)
	b.filterFleet("b0000, b0001")
	b.see("#branches tbody", "b0001 up r01 ≈ 90.0% ≥ 1,001")
	b.see("#branches tbody", "b0000 up r00 90.0% 1,000")
}

func TestTheConsoleNamesTheBranchesThatWereRemoved(t *testing.T) {
	t.Parallel()
	p, b := startPretend(t, ""), openTab(t)
	p.mood.Store("removed")
	const note = "This lacks the counts of 2 branches that were taken off the roster (hull, york)."
	b.open(p.url)
	b.see("#overview-notes", note)
	b.open(p.url + "?k=3&key=/a")
	b.see("#verdict", note)
	b.see("#item-body .history", note)
}

func TestTheFleetShowsNoLinkAsSeveralTimesFull(t *testing.T) {
	t.Parallel()
	p, b := startPretend(t, ""), openTab(t)
	p.mood.Store("incident")
	b.open(p.url + "?view=fleet&colour=link_share&period=24h&filter=b0002")
	b.see("#branches tbody", "b0002 up r02 over 100%")
	b.see("#fleet-notes", "A download may count only when it ends")
	b.photograph("over-full")
}
