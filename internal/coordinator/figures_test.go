package coordinator

import (
	"fmt"
	"reflect"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/display"
	"github.com/fernway/treetop/internal/engine"
	"github.com/fernway/treetop/internal/item"
)

func TestAWindowLastsUntilItsSnapshots(t *testing.T) {
	parts := []part{{takenAt: time.Unix(1012, 0)}, {takenAt: time.Unix(9000, 0)}, {takenAt: time.Unix(1011, 0)}, {takenAt: time.Unix(5, 0), missing: true}}
	for _, asked := range []int64{1002, 1012, 1290} {
		for until, want := range map[int64]float64{0: 12, 1300: 12, 1005: 5} {
			if got := lengthSoFar(item.Selection{Since: 1000, Until: until}, parts, time.Unix(asked, 0)); got != want {
				t.Errorf("a window until %d, asked for at %d, has lasted %v s; want %v", until, asked, got, want)
			}
		}
	}
}

// outputsOf returns all that shows an answer, but for JSON. The console's CSV is held to this one by its own tests.
func outputsOf(a *client.Answer) map[string]string {
	var series string
	collectAnswer(&engine.Answer{Answer: a}, func(desc *prometheus.Desc, value float64, labels ...string) {
		series += fmt.Sprintln(desc, value, labels)
	}, func(key string) string { return key })
	return map[string]string{
		"Prometheus": series,
		"CSV":        fmt.Sprint(display.TopRows(a, time.Time{})),
		"the table":  display.Page{Width: 100}.Top(client.Question{}, a, 10),
	}
}

func TestEveryCaveatReachesEveryOutput(t *testing.T) {
	caveats := map[string]any{
		"PartlyCounted": map[string]client.PartialCount{"bytes_saved": {Branches: 1}},
		"LateStart":     &client.LateStart{Branches: 1},
		"NotFed":        []string{"shop"},
		"BytesServed":   &client.BytesServed{Branches: 1},
		// These are no caveats.
		"CountedSince": nil, "KeptSince": nil, "Since": nil, "Until": nil, "LengthRatio": nil,
	}
	plain := func() *client.Answer {
		one := client.Count(1)
		return &client.Answer{
			Status: client.Exact, By: "bytes_saved", Branches: 1, UnlistedUpper: &one, Before: &client.Earlier{LengthRatio: 1},
			Items: []client.Item{{Key: "/a", Total: &one, Lower: one, Upper: &one, Before: &client.Bounds{Lower: one, Upper: &one}}},
		}
	}
	for _, window := range []func(*client.Answer) any{
		func(a *client.Answer) any { return &a.Coverage },
		func(a *client.Answer) any { return a.Before },
	} {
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
			for output, text := range outputsOf(marked) {
				if text == outputsOf(plain())[output] {
					t.Errorf("%s does not show %v.%s", output, kind, field.Name)
				}
			}
		}
	}
}

func TestAGroupThatHasNeverCountedIsNoQuietOne(t *testing.T) {
	g := client.Group{Name: "shop", Branches: 1, Answered: 1, NothingCounted: true, Counters: map[string]client.Bounds{"requests": {}}}
	collectGroup(g, 60, func(desc *prometheus.Desc, value float64, _ ...string) {
		if desc != groupMissingDesc {
			t.Errorf("%v is %v", desc, value)
		}
	})
	if row := display.TrafficRows(&client.Traffic{Groups: []client.Group{g}, Total: g})[1]; row[1] != "" {
		t.Errorf("CSV has %q", row)
	}
}

func BenchmarkLengthSoFar(b *testing.B) {
	parts := make([]part, 2400)
	for i := range parts {
		parts[i].takenAt = time.UnixMilli(int64(i) * 7919 % 900)
	}
	for b.Loop() {
		lengthSoFar(item.Selection{Since: 1}, parts, time.Time{})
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
