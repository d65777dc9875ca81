package shops

// In a run of Months, every shop gets some months of traffic, and headquarters stores its totals. Then each shop's past
// changes, while a coordinator is replaced. Last the shops are switched off, and some are closed, moved or removed.
// Reports are asked for throughout, as JSON and as CSV.

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/fernway/treetop/client"
)

// A change is what happens to one shop. The past is cut in two, somewhere in the last two months that have ended.
type change struct {
	// before is done before headquarters stores the shop's totals, and after afterwards.
	before, after func(s *shop, earlier, later period)
	// whole means that no month is left in doubt.
	whole bool
}

func importEarlier(s *shop, earlier, _ period) { s.importLog(earlier) }
func shipEarlier(s *shop, earlier, _ period)   { s.ship("log", earlier) }
func shipLater(s *shop, _, later period)       { s.ship("log", later) }
func shipAll(s *shop, earlier, later period)   { s.ship("log", period{earlier.since, later.until}) }

var changes = []change{
	{importEarlier, func(s *shop, _, later period) { s.importLog(later) }, true},
	{oneWayOrTheOther, shipLater, true},
	{importEarlier, func(s *shop, _, later period) { s.shipLog(later) }, true},
	{shipAll, func(s *shop, _, later period) {
		s.act(&Act{Action: lateLines, Shop: s.Name}, func() { s.ship("another-log", period{later.since, later.since.Add(5 * s.day())}) })
	}, false},
	// A new shop ships from now on, and only then its old logs.
	{func(s *shop, _, _ period) { s.send("live", s.traffic(time.Time{})) }, func(s *shop, earlier, later period) {
		s.act(&Act{Action: lateLines, Shop: s.Name}, func() { shipAll(s, earlier, later) })
	}, false},
	{shipAll, func(s *shop, _, later period) {
		s.send("another-log", &Batch{At: later.since.Add(s.day() / 2), Gap: true})
		if s.rng.IntN(2) == 0 {
			s.beHeard()
			s.acceptLoss(true)
		}
	}, false},
	// A window that overlaps a loss or its replay may stay incomplete.
	{shipEarlier, func(s *shop, _, later period) { s.loseDisk(); s.replay("log"); s.ship("log", later) }, false},
	{shipEarlier, func(s *shop, _, later period) { s.backUp(); s.ship("log", later); s.loseDisk(); s.replay("log") }, false},
	{shipAll, func(s *shop, _, _ period) {
		s.loseDisk()
		s.awaitListing(0, "behind", func(b client.Branch) bool { return b.State == client.StateBehind })
		s.acceptLoss(false)
	}, false},
}

func oneWayOrTheOther(s *shop, earlier, later period) {
	oneOf(s.rng, importEarlier, shipEarlier)(s, earlier, later)
}

// change returns the shop's. Two shops have each.
func (s *shop) change() change { return changes[s.Index/2] }

// isWatched tells those two apart. A report may itself renew what is stored, so one of them is in none while its past changes.
func (s *shop) isWatched() bool { return s.Index%2 == 0 }

func (r *run) months() {
	rng, began := r.random("months"), now()
	zone := oneOf(rng, "", "Europe/Berlin", "Asia/Kolkata", "America/Los_Angeles")
	r.changeSetting(fmt.Sprintf(`"zone":%q`, zone), func(s client.Settings) bool { return s.Zone == zone })
	r.record.Zone = zone
	r.calendar = r.record.calendar()
	months := []string{r.month(began, 0), r.month(began, 1), r.month(began, 2), r.month(began, 3)}
	earlier, later := map[*shop]period{}, map[*shop]period{}
	for _, s := range r.shops {
		cut := r.named(months[2]).since.Add(time.Duration(5+rng.IntN(45)) * r.day())
		earlier[s], later[s] = period{r.named(months[3]).since, cut}, period{cut, r.today()}
	}
	atOnce(r.shops, func(s *shop) { s.change().before(s, earlier[s], later[s]) })
	for _, month := range months[1:3] {
		r.awaitStored(month, "")
	}

	r.askByCommand(r.anyCoordinator(rng), r.named(months[2]))

	var watched, whole string
	for _, s := range r.shops {
		if s.isWatched() {
			watched += "&where=name=" + s.Name
		}
		if s.isWatched() && s.change().whole {
			whole += "&where=name=" + s.Name
		}
	}
	asker := r.random("asker")
	stopAsking := r.meanwhile(time.Second, func() { r.ask(r.anyCoordinator(asker), drawReport(asker, months)+watched) })
	var takeover sync.WaitGroup
	takeover.Go(func() {
		r.sleep(time.Duration(rng.IntN(8000)) * time.Millisecond)
		r.takeOver(rng)
	})
	atOnce(r.shops, func(s *shop) {
		s.change().after(s, earlier[s], later[s])
		// What a shop says of its past must outlast its process.
		if s.rng.IntN(3) == 0 {
			s.switchOff()
			r.startAgain(s.Process)
			// A restored shop waits for its producers to show how far they have got, as a running one does at each start.
			if log := s.numbered["log"]; s.backup != "" {
				s.deliver(log[len(log)-1])
			}
		}
		s.beHeard()
		if !s.isWatched() {
			s.switchOff()
		}
	})
	takeover.Wait()
	stopAsking()
	r.askAround(rng, months)
	for _, s := range r.shops {
		if p := r.named(oneOf(rng, months[:3]...)); s.isWatched() {
			r.askAll(oneOf(rng, "/v1/top?", "/v1/traffic?") + "since=" + inQuery(p.since) + "&until=" + inQuery(p.until) + "&where=name=" + s.Name)
		}
	}

	for _, month := range months[1:3] {
		r.awaitStored(month, whole)
	}
	// One shop stays on, since no answer can be over none.
	for _, s := range r.shops[1:] {
		if s.isWatched() {
			s.switchOff()
		}
	}
	r.askAround(rng, months)
	r.askByCommand(r.anyCoordinator(rng), r.named(months[1]))
	r.tidyRoster(rng)
	r.askAround(rng, months)
}

// awaitStored waits until headquarters has every day of a month, for the shops that a query's end selects.
// It keeps to a fiftieth of the slowest link. If a busy machine has spoilt a link's test, that takes minutes, and the run goes on meanwhile.
func (r *run) awaitStored(month, where string) {
	active, began := r.active(), time.Now()
	r.await("headquarters to store "+month, func() error {
		var report client.Report
		var list client.Branches
		if err := cmp.Or(r.askFor(&report, active, "/v1/report?month="+month+where), r.read(&list, active, "/v1/branches")); err != nil {
			return err
		}
		lacking := slices.IndexFunc(report.Days, func(day client.ReportRow) bool { return day.Missing > 0 })
		slow := slices.ContainsFunc(list.Branches, func(b client.Branch) bool { return b.State != client.StateDown && b.MeasuredKbps > 0 && b.MeasuredKbps < linkKbps/10 })
		if lacking < 0 || slow && time.Since(began) > 10*time.Second {
			return nil
		}
		r.sleep(time.Second) // headquarters fetches totals only while nobody asks
		return fmt.Errorf("%s lacks %d shops", report.Days[lacking].Name, report.Days[lacking].Missing)
	})
}

// tidyRoster moves a shop to the other region, closes one and removes three, and then spells the labels anew.
func (r *run) tidyRoster(rng *rand.Rand) {
	writtenOff := r.shops[len(r.shops)-1-rng.IntN(2)]
	others := r.shops[1 : len(r.shops)-2]
	order := rng.Perm(len(others))
	moved := others[order[0]]
	to := strings.NewReplacer(regions[0], regions[1], regions[1], regions[0]).Replace
	moved.editLine(&Act{Action: move, Region: to(moved.Region)}, to)
	others[order[1]].close(r.named(r.month(now(), oneOf(rng, 0, 1, 3))).since)
	for _, s := range []*shop{others[order[2]], others[order[3]], writtenOff} {
		s.editLine(&Act{Action: remove}, func(string) string { return "" })
	}
	r.editRoster(&Act{Action: respell}, strings.NewReplacer("region", oneOf(rng, "region", "Region"), "north", "North", "south", "SOUTH").Replace)
}

func drawReport(rng *rand.Rand, months []string) string {
	return "/v1/report?k=100&month=" + oneOf(rng, months...) + oneOf(rng, "", "&format=csv") + oneOf(rng, "", "", "&compare=1mo") + oneOf(rng, "", "", "&by=requests")
}

// askAround asks every coordinator about each month, for the whole fleet and for parts of it.
func (r *run) askAround(rng *rand.Rand, months []string) {
	var targets []string
	for _, where := range []string{"", "&where=region=" + oneOf(rng, regions...), "&where=" + client.OpenNow} {
		targets = append(targets, "/v1/top?by=requests"+where)
		for _, month := range months[:3] {
			p := r.named(month)
			window := "since=" + inQuery(p.since) + "&until=" + inQuery(p.until) + where
			targets = append(targets, drawReport(rng, []string{month})+where, oneOf(rng, "/v1/top?by=bytes_saved&", "/v1/traffic?")+window)
		}
	}
	atOnce(append(targets, "/v1/report?month="+months[1], "/v1/report?format=csv&month="+months[1]), r.askAll)
}
