package launch

import (
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/lab/netmodel"
)

func sitesOf(t *testing.T, spec Spec) []Site {
	t.Helper()
	sites, err := spec.Sites()
	if err != nil {
		t.Fatal(err)
	}
	return sites
}

func TestReferenceFleet(t *testing.T) {
	spec := Spec{Branches: 2400, Seed: 31, Loss: ReferenceLoss, WrongRates: 0.1}
	sites := sitesOf(t, spec)
	var worst, below, wrong int
	for _, site := range sites {
		s := site.Shape
		if s.Kbps < 128 || s.Kbps > 2000 || s.RTT < 200*time.Millisecond || s.RTT > 600*time.Millisecond || s.Loss != 0.001 {
			t.Fatalf("%+v is outside the reference fleet", site)
		}
		switch {
		case s.Kbps == 128 && s.RTT == 600*time.Millisecond:
			worst++
		case s.Kbps < 506: // the geometric mean of the extremes
			below++
		}
		if site.NominalKbps != s.Kbps {
			wrong++
			if off := float64(max(site.NominalKbps, s.Kbps)) / float64(min(site.NominalKbps, s.Kbps)); off < 1.99 && site.NominalKbps != slowestKbps || off > 8.5 || site.NominalKbps < slowestKbps {
				t.Errorf("%+v is off by a factor of %.2f", site, off)
			}
		}
	}
	// The last two are 1,140 and 240, within four standard deviations.
	if worst != 120 || below < 1045 || below > 1235 || wrong < 180 || wrong > 300 {
		t.Errorf("%d worst links, %d others below the middle, %d wrong rates", worst, below, wrong)
	}
	if last := sites[2399]; last.Name != "b2399" || last.Region != "r47" {
		t.Errorf("the last is %+v", last)
	}

	spec.Branches = 100
	if !slices.Equal(sitesOf(t, spec), sites[:100]) {
		t.Error("a smaller fleet is not the start of a larger one")
	}
	spec.Seed++
	if slices.Equal(sitesOf(t, spec), sites[:100]) {
		t.Error("the seed changes nothing")
	}
}

func TestReferenceLinksDifferFromFixedOnes(t *testing.T) {
	fixed := sitesOf(t, Spec{Branches: 2400, Seed: 32, Links: FixedLinks})
	count := map[string]float64{}
	for i, site := range sitesOf(t, Spec{Branches: 2400, Seed: 32}) {
		s := site.Shape
		if plain := (netmodel.Shape{Kbps: s.Kbps, RTT: s.RTT}); fixed[i].Shape != plain || fixed[i].NominalKbps != s.Kbps {
			t.Fatalf("%+v is not the fixed form of %+v", fixed[i], site)
		}
		if s.UpRate() < 128 || s.UpRate() > s.Kbps || s.Bucket > 64<<10 {
			t.Fatalf("%+v is outside the reference fleet", site)
		}
		for kind, is := range map[string]bool{
			"shaped": s.Bucket > 0 && !s.Policed, "policed": s.Policed, "asymmetric": s.UpRate() < s.Kbps, "wrong": site.NominalKbps != s.Kbps,
			"under two packets": s.Bucket > 0 && s.Bucket < 2*netmodel.MTU, "over 32 KB": s.Bucket > 32<<10,
		} {
			if is {
				count[kind]++
			}
		}
	}
	for kind, want := range map[string]float64{"shaped": 960, "policed": 480, "asymmetric": 570, "wrong": 120, "under two packets": 176, "over 32 KB": 336} {
		if math.Abs(count[kind]-want) > 4*math.Sqrt(want) {
			t.Errorf("%v links are %s, want about %v", count[kind], kind, want)
		}
	}
	for _, site := range sitesOf(t, Spec{Branches: 40, Bucket: 32 << 10}) {
		if site.Shape.Bucket != 32<<10 || site.Shape.Policed {
			t.Errorf("with one shaped bucket for all, a link is %+v", site)
		}
	}
}

func TestOtherLinks(t *testing.T) {
	for links, want := range map[string]netmodel.Shape{
		"512kbps/300ms": {Kbps: 512, RTT: 300 * time.Millisecond, Loss: 0.01, Burst: 3},
		NoLinks:         {},
	} {
		if site := sitesOf(t, Spec{Names: []string{"oslo"}, Links: links, Loss: 0.01, Burst: 3})[0]; site.Shape != want || site.NominalKbps < 512 {
			t.Errorf("%s gives %+v", links, site)
		}
	}
}

func TestAnUplinkIsSlowerThanTheRosterSays(t *testing.T) {
	site := sitesOf(t, Spec{Branches: 1, Uplink: .25, CrossTraffic: .3})[0]
	if s := site.Shape; site.NominalKbps != 128 || s.Kbps != 128 || s.UpKbps != 32 || s.CrossTraffic != .3 {
		t.Errorf("the worst link is %+v", site)
	}
}

func TestEachHostHasItsPartOfTheCoordinatorsPort(t *testing.T) {
	for run, want := range map[string]netmodel.PortShape{
		"":               {Kbps: 100_000, Queue: 2000},
		"branches:0-149": {Kbps: 6250, Queue: 125},
		"branches:150":   {Kbps: 41, Queue: 1},
	} {
		l, err := Spec{Branches: 2400, Port: "kbps=100000,queue=2000", PKI: "pki", CoordinatorsAt: []string{"a:1"}, Run: strings.Fields(run)}.layout()
		if err != nil || l.port != want {
			t.Errorf("%q has %+v, %v", run, l.port, err)
		}
	}
}

func TestBadSpecs(t *testing.T) {
	hosts := func(run ...string) Spec {
		return Spec{Branches: 4, PKI: "pki", CoordinatorsAt: []string{"a:1", "b:1"}, Run: run}
	}
	for want, spec := range map[string]Spec{
		"--branches":         {},
		"--coordinators":     {Branches: 1, Coordinators: -1},
		"--links":            {Branches: 1, Links: "fast"},
		"loss":               {Branches: 1, Loss: 5},
		"--wrong-rates":      {Branches: 1, WrongRates: 10},
		"--uplink":           {Branches: 1, Uplink: 2},
		"token bucket":       {Branches: 1, Policed: true},
		"cross traffic":      {Branches: 1, CrossTraffic: 1},
		"--coordinator-port": {Branches: 1, Port: "fast"},
		"two branches":       {Names: []string{"a", "a"}},
		"cannot name":        {Names: []string{"../a"}},
		"HOST:PORT":          {Branches: 1, CoordinatorsAt: []string{":7070"}},
		"--pki":              {Branches: 1, Run: []string{"branches:0"}},
		"within 0-3":         hosts("branches:2-4"),
		"within 0-1":         hosts("coordinator:-1"),
		"a part is":          hosts("everything"),
		"etcd's address":     hosts("coordinator:1"),
	} {
		if err := spec.Validate(); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%+v: got %v, want an error that mentions %q", spec, err, want)
		}
	}
}
