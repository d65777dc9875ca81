//go:build e2e

package e2e

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/lab/testkit/tier"
)

// A wideFleet has just enough branches for a census, and so for slabs. Most keys are one branch's own,
// and the roster gives rates at which a proof about them is dear.
type wideFleet struct {
	*rig
	names    []string
	branches []node
	random   *rand.Rand
	// totals has all that was acknowledged.
	totals map[string]client.Count
}

// count gives a branch so many new keys, of which one is large, and one in twenty is at other branches too.
func (f *wideFleet) count(b int, folder string, keys int) {
	body := []byte(allCounters)
	for i := range keys {
		key, n := fmt.Sprintf("/%s/%d/%d", folder, b, i), 40+f.random.IntN(40)
		if i == 0 {
			n += 3000 + f.random.IntN(2000)
		} else if i%20 == 0 {
			key = fmt.Sprintf("/%s/shared/%d", folder, f.random.IntN(i))
		}
		body = fmt.Appendf(body, "%s\t%d\t0\t0\t0\n", key, n)
		f.totals[key] += client.Count(n)
	}
	f.branches[b].post(string(body))
}

// recount holds an answer against the plain sums, and returns how many rows it calls certain.
func (f *wideFleet) recount(a *client.Answer, prefix string) (certain int) {
	f.Helper()
	unlisted := maps.Clone(f.totals)
	maps.DeleteFunc(unlisted, func(key string, _ client.Count) bool { return !strings.HasPrefix(key, prefix) })
	if len(a.Items) != a.K {
		f.Fatalf("%d rows of %d; missing: %+v", len(a.Items), a.K, a.Missing)
	}
	// No key below the last row's lower bound can be in the top k.
	var top []string
	for key, total := range unlisted {
		if total >= a.Items[a.K-1].Lower {
			top = append(top, key)
		}
	}
	slices.SortFunc(top, func(x, y string) int { return cmp.Or(cmp.Compare(f.totals[y], f.totals[x]), strings.Compare(x, y)) })
	for row, it := range a.Items {
		total, place := f.totals[it.Key], slices.Index(top, it.Key)
		bounded := it.Lower <= total && (it.Upper == nil || total <= *it.Upper)
		if !bounded || it.Certain && place >= a.K || a.Status == client.Exact && (place != row || *it.Total != total) {
			f.Fatalf("the %s answer has %+v, which is number %d with %d", a.Status, it, place+1, total)
		}
		if it.Certain {
			certain++
		}
		delete(unlisted, it.Key)
	}
	for key, total := range unlisted {
		if a.UnlistedUpper != nil && total > *a.UnlistedUpper {
			f.Fatalf("the unlisted %s has %d, above %d", key, total, *a.UnlistedUpper)
		}
	}
	return certain
}

func TestAnswersAreTrueWithACensusAndSlabs(t *testing.T) {
	seed := tier.Seed(t)
	t.Log("seed", seed)
	f := &wideFleet{random: rand.New(rand.NewPCG(seed, 0)), totals: map[string]client.Count{}, branches: make([]node, 104)}
	roster := "name,kbps\n"
	for b := range f.branches {
		f.names = append(f.names, fmt.Sprint("b", b))
		roster += f.names[b] + ",32\n"
	}
	f.rig = newSerialRig(t, 1, f.names...)
	f.check(os.WriteFile(f.path("roster.csv"), []byte(roster), 0o600))
	for b := range f.branches {
		f.branches[b] = f.branch(f.names[b])
		f.count(b, "old", 4000)
	}
	c := f.coordinator(0)
	awaitCensus := func() {
		f.eventually(func() error {
			if covered := c.gauge("treetop_census_covered_ratio"); covered < 0.8 {
				return fmt.Errorf("the census covers %.2f of the keys", covered)
			}
			return nil
		})
	}
	awaitExact := func(k int, prefix string) {
		query := fmt.Sprintf("k=%d&prefix=%s", k, prefix)
		f.eventually(func() error {
			a := c.top("by=requests&" + query)
			if a.Status != client.Exact {
				return fmt.Errorf("%s lacks %+v", query, a.Missing)
			}
			f.recount(a, prefix)
			return nil
		})
	}
	c.awaitReady()
	awaitCensus()
	awaitExact(10, "")
	awaitExact(50, "/old/")

	t.Log("Winners appear that the census has not seen, each small at every branch.")
	for b := range f.branches {
		f.count(b, "new", 40)
		f.branches[b].post(allCounters + "/buried\t60\t0\t0\t0\n")
		f.totals["/buried"] += 60
	}
	awaitExact(10, "")

	t.Log("Some branches stop, and come back without their part in the census.")
	for b := range 2 {
		f.branches[b].stop()
	}
	f.eventually(func() error {
		a, err := c.api.Top(t.Context(), client.Question{By: "requests", K: 10})
		if err == nil && (f.recount(a, "") == 0 || a.Status == client.Exact) {
			err = fmt.Errorf("want an incomplete answer with a certain row, got %+v", a)
		}
		return err
	})
	for b := range 2 {
		f.branches[b] = f.branch(f.names[b])
		f.count(b, "old", 500)
	}
	awaitExact(10, "")
	awaitCensus()
	awaitExact(50, "/old/")
}
