package coordinator

import (
	"errors"
	"net/http/httptest"
	"os"
	"regexp"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/core/item"
)

// An alert on a series that nothing exports never fires. A healthy fleet lacks these, so the test in deploy cannot see them.
func TestAlertsNameRealSeriesOfBranches(t *testing.T) {
	group := client.Group{Answered: 1, LinkKbps: 128, LinkShare: new(0.5), HitRatio: new(0.5), FetchingNow: new(client.Fetching), Counters: map[string]client.Bounds{}}
	for _, counter := range item.DefaultCounters() {
		group.Counters[counter] = client.Bounds{Lower: 1}
	}
	page := httptest.NewRecorder()
	err := scrape(page, httptest.NewRequest("GET", "/metrics/branches", nil), 0, func(gauge gauger) {
		collectBranch(client.Branch{State: client.StateBehind, Warnings: []client.Warning{{Code: "disk"}}}, gauge.of("hull", "north"))
		collectGroup(&client.Traffic{Seconds: 60}, group, gauge.of("shops", "hull", "hull", "north"))
		group.PartlyCounted = item.DefaultCounters()
		collectGroup(&client.Traffic{Seconds: 60}, group, gauge.of("partly", "hull", "hull", "north"))
	})
	if err != nil {
		t.Fatal(err)
	}
	alerts, err := os.ReadFile("../../deploy/alerts.yml")
	if err != nil {
		t.Fatal(err)
	}
	selectors := regexp.MustCompile(`\b(treetop_(?:branch_behind|branch_warning|traffic_\w+))\b(?:\{[^}]*?(counter="\w+"))?`).FindAllSubmatch(alerts, -1)
	if len(selectors) == 0 {
		t.Fatal("the alerts name no such series")
	}
	for _, selector := range selectors {
		series := `(?m)^` + string(selector[1]) + `\{branch="hull",.*` + string(selector[2])
		if !regexp.MustCompile(series).Match(page.Body.Bytes()) {
			t.Errorf("nothing exports %s", selector[0])
		}
	}
}

func TestTrafficIsNotExportedAfterFiveTurnsWhetherItsAskingFailsOrHangs(t *testing.T) {
	failed := errors.New("no room")
	for _, c := range []struct {
		state standingState
		age   time.Duration
		stale bool
	}{
		{standingState{}, 10 * time.Second, false}, {standingState{}, 11 * time.Second, true}, {standingState{failure: failed}, 11 * time.Second, true},
		{standingState{took: 20 * time.Second}, 40 * time.Second, false}, {standingState{took: 20 * time.Second, failure: failed}, 40 * time.Second, true},
	} {
		if c.state.isStale(c.age, 2*time.Second) != c.stale {
			t.Errorf("%+v", c)
		}
	}
}
