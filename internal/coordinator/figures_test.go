package coordinator

import (
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/cli/display"
	"github.com/fernway/treetop/internal/coordinator/engine"
	"github.com/fernway/treetop/internal/coordinator/question"
)

// outputsOf returns all that shows an answer, but for JSON. The console's CSV is held to this one by its own tests.
func outputsOf(a *client.Answer) map[string]string {
	var series string
	collectAnswer(&engine.Answer{Answer: a}, printTo(&series), func(key string) string { return key })
	return map[string]string{
		"Prometheus": series,
		"CSV":        fmt.Sprint(display.TopRows(a, time.Time{})),
		"the table":  display.Page{Width: 100}.Top(client.Question{}, a, 10),
	}
}

// outputsOfTraffic is outputsOf for traffic that has an answer's coverage.
func outputsOfTraffic(a *client.Answer) map[string]string {
	g := client.Group{Branches: 1, Answered: 1, Counters: map[string]client.Bounds{a.By: {}}, PartlyCounted: slices.Collect(maps.Keys(a.PartlyCounted))}
	traffic := &client.Traffic{Status: a.Status, Group: question.NameLabel, Groups: []client.Group{g}, Total: g, Coverage: a.Coverage}
	var series string
	collectTraffic(traffic, printTo(&series))
	return map[string]string{
		"Prometheus, for traffic,": series,
		"the CSV of traffic":       fmt.Sprint(display.TrafficRows(traffic)),
		"the table of traffic":     display.Page{Width: 100}.Traffic(client.Question{}, traffic, 10),
	}
}

func printTo(series *string) gauger {
	return func(desc *prometheus.Desc, value float64, labels ...string) {
		*series += fmt.Sprintln(desc, value, labels)
	}
}

func TestAGroupThatStartedLateHasASeriesThatSaysSo(t *testing.T) {
	var series string
	collectGroup(&client.Traffic{Seconds: 1}, client.Group{Branches: 2, Answered: 2, LateStart: 1}, printTo(&series))
	if !strings.Contains(series, "late_start_branches") {
		t.Errorf("got %s", series)
	}
}

func TestEveryCaveatReachesEveryOutput(t *testing.T) {
	caveats := map[string]any{
		"PartlyCounted":     map[string]client.PartialCount{"bytes_saved": {Branches: 1}},
		"LateStart":         &client.LateStart{Branches: 1},
		"WrittenOff":        []client.WriteOff{{Branch: "shop"}},
		"Removed":           []client.RemovedBranch{{Branch: "shop"}},
		"Closed":            []client.ClosedBranch{{Branch: "shop"}},
		"ClosedButCounting": []string{"shop"},
		"NotFed":            []string{"shop"},
		"BytesServed":       &client.BytesServed{Branches: 1},
		// These are no caveats.
		"Of": nil, "CountedSince": nil, "KeptSince": nil, "Since": nil, "Until": nil, "LengthRatio": nil, "MinCoverage": nil,
	}
	plain := func() *client.Answer {
		one := client.Count(1)
		return &client.Answer{
			Status: client.Exact, By: "bytes_saved", Branches: 1, UnlistedUpper: &one, Before: &client.Earlier{LengthRatio: 1},
			Items: []client.Item{{Key: "/a", Total: &one, Lower: one, Upper: &one, Before: &client.Bounds{Lower: one, Upper: &one}}},
		}
	}
	for _, of := range []struct {
		window  func(*client.Answer) any
		outputs func(*client.Answer) map[string]string
	}{
		{func(a *client.Answer) any { return &a.Coverage }, outputsOf},
		{func(a *client.Answer) any { return a.Before }, outputsOf},
		{func(a *client.Answer) any { return &a.Coverage }, outputsOfTraffic},
	} {
		window := of.window
		kind := reflect.TypeOf(window(plain())).Elem()
		for _, field := range reflect.VisibleFields(kind) {
			caveat, known := caveats[field.Name]
			if !known {
				t.Errorf("give this test an example of %v.%s", kind, field.Name)
			}
			if caveat == nil {
				continue
			}
			marked := plain()
			reflect.ValueOf(window(marked)).Elem().FieldByIndex(field.Index).Set(reflect.ValueOf(caveat))
			for output, text := range of.outputs(marked) {
				if text == of.outputs(plain())[output] {
					t.Errorf("%s does not show %v.%s", output, kind, field.Name)
				}
			}
		}
	}
}

func TestAGroupThatHasNeverCountedIsNoQuietOne(t *testing.T) {
	g := client.Group{Name: "shop", Branches: 1, Answered: 1, NothingCounted: true, Counters: map[string]client.Bounds{"requests": {}}}
	collectGroup(&client.Traffic{Seconds: 60}, g, func(desc *prometheus.Desc, value float64, _ ...string) {
		if desc != groupMissingDesc {
			t.Errorf("%v is %v", desc, value)
		}
	})
	if row := display.TrafficRows(&client.Traffic{Groups: []client.Group{g}, Total: g})[1]; row[1] != "" {
		t.Errorf("CSV has %q", row)
	}
}

func TestNoSeriesGivesTheTrafficOfAFleetThatHasNotCounted(t *testing.T) {
	a := &client.Answer{Status: client.Exact, Branches: 1, UnlistedUpper: new(client.Count(0))}
	a.LateStart = &client.LateStart{Branches: 1, Never: 1, NothingCounted: true}
	collectAnswer(&engine.Answer{Answer: a}, func(desc *prometheus.Desc, value float64, _ ...string) {
		if desc == trafficDesc {
			t.Errorf("its traffic is given as %v", value)
		}
	}, nil)
}
