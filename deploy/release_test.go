package deploy

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/lab/launch/launchtest"
)

// A coordinator serves the branches of the release before it. These tests hold this source to
// that, with real processes of that release. `make freeze` keeps its source in releaseArchive.
//
// If one fails, mend this source. Freezing again would only hide the failure from the test, and not from the shops.
const releaseArchive = "testdata/release.tar.gz"

func TestTheLastReleaseIsServed(t *testing.T) {
	t.Parallel()
	released := buildArchive(t, []byte(read(t, releaseArchive)), "tar -xz")
	// The schemas of the release, by file.
	schemas := map[string]map[string]string{}
	for _, file := range []string{"session.proto", "ask.proto"} {
		schemas[file] = declarations(read(t, filepath.Join(filepath.Dir(released), "internal/wire", file)))
	}
	t.Run("fields", func(t *testing.T) { testFields(t, schemas) })
	t.Run("reads", func(t *testing.T) { testReads(t, released, schemas["ask.proto"]) })
	t.Run("fleet", func(t *testing.T) { testFleet(t, released) })
}

var declaration = regexp.MustCompile(`(?m)^\s*(?:(?:message|enum) (\w+) \{|reserved ([\d, ]+);|((?:[\w<>,]+ )*)(\w+) = (\d+);)`)

// declarations maps each "Message.field" of a .proto file to its type and number, and each "Message.reserved NUMBER" to "".
// The fields that follow a nested enum are listed under the enum's name.
func declarations(schema string) map[string]string {
	found, within := map[string]string{}, ""
	for _, m := range declaration.FindAllStringSubmatch(schema, -1) {
		switch {
		case m[1] != "":
			within = m[1]
		case m[2] != "":
			for number := range strings.SplitSeq(m[2], ", ") {
				found[within+".reserved "+number] = ""
			}
		default:
			found[within+"."+m[4]] = m[3] + "= " + m[5]
		}
	}
	return found
}

// testFields covers the fields that only a rare event sets, such as a wrong clock or a failing disk.
func testFields(t *testing.T, released map[string]map[string]string) {
	for file, fields := range released {
		present := declarations(read(t, filepath.Join("../internal/wire", file)))
		if len(fields) < 50 {
			t.Errorf("only %d fields were found in %s", len(fields), file)
		}
		for name, was := range fields {
			message, _, _ := strings.Cut(name, ".")
			_, number, _ := strings.Cut(was, "= ")
			is, declared := present[name]
			_, reserved := present[message+".reserved "+number]
			if !reserved && (!declared || is != was) {
				t.Errorf("%s: %s was %q and is now %q; keep it, or reserve its number", file, name, was, is)
			}
		}
	}
}

// counts has each key's requests and bytes_saved.
type counts map[string][2]uint64

func (c counts) add(other counts) {
	for key, v := range other {
		c[key] = [2]uint64{c[key][0] + v[0], c[key][1] + v[1]}
	}
}

// traffic returns uneven increments for about half of 3,000 keys.
func traffic(rng *rand.Rand) counts {
	c := counts{}
	for i := range 3000 {
		if rng.IntN(2) == 0 {
			requests := 1 + rng.Uint64N(uint64(1+30000/(1+i)))
			c[fmt.Sprintf("/%c/%d/object-%d.%s", 'a'+i%3, i%7, i, []string{"js", "png"}[i%2])] = [2]uint64{requests, requests * rng.Uint64N(1000)}
		}
	}
	return c
}

func (u *upgrade) send(shop, producer string, number int, c counts) {
	u.Helper()
	batch := client.NewBatch("requests", "bytes_saved")
	for key, v := range c {
		u.must(batch.Add(key, v[:]...))
	}
	_, err := u.client(shop).Deliver(u.Context(), client.Delivery{Producer: producer, Number: uint64(number), Batch: batch})
	u.must(err)
}

func (u *upgrade) run(binary, line string) {
	u.Helper()
	if out, err := u.command(binary, line).CombinedOutput(); err != nil {
		u.Fatalf("%s: %v\n%s", line, err, out)
	}
}

func (u *upgrade) branch(shop, binary string) {
	u.Helper()
	u.start(shop, binary, u.branchLine(shop))
	u.expectLogged(shop, "the branch is ready")
}

// exact asks until the answer is exact.
func (u *upgrade) exact(q client.Question) (answer *client.Answer) {
	u.Helper()
	q.Wait, q.Explain = time.Minute, true
	u.eventually(func() (err error) {
		answer, err = u.hq.Top(u.Context(), q)
		if err == nil && answer.Status != client.Exact {
			err = fmt.Errorf("%+v lacks %+v", q, answer.Missing)
		}
		return err
	})
	return answer
}

// expectTop checks the first exact answer by requests. It may have bytes_saved as well.
func (u *upgrade) expectTop(q client.Question, all counts) *client.Answer {
	u.Helper()
	q.By, q.K = "requests", cmp.Or(q.K, 20)
	want := counts{}
	for key, v := range all {
		has := func(text string) bool { return strings.Contains(key, text) }
		lacks := func(text string) bool { return !has(text) }
		ends := func(text string) bool { return strings.HasSuffix(key, text) }
		if !strings.HasPrefix(key, q.Prefix) || slices.ContainsFunc(q.Contains, lacks) || slices.ContainsFunc(q.Exclude, has) ||
			q.Suffix != nil && !slices.ContainsFunc(q.Suffix, ends) {
			continue
		}
		if parts := strings.SplitAfter(key[len(q.Prefix):], "/"); q.Depth > 0 && len(parts) > q.Depth {
			key = q.Prefix + strings.Join(parts[:q.Depth], "")
		}
		want.add(counts{key: v})
	}
	ranked := slices.SortedFunc(maps.Values(want), func(a, b [2]uint64) int { return cmp.Compare(b[0], a[0]) })
	answer := u.exact(q)
	if len(answer.Items) != min(q.K, len(want)) || len(want) == 0 {
		u.Fatalf("%+v has %d of %d items", q, len(answer.Items), len(want))
	}
	for i, item := range answer.Items {
		if v := want[item.Key]; uint64(item.Lower) != v[0] || v[0] != ranked[i][0] || q.Also != nil && uint64(item.Also["bytes_saved"].Lower) != v[1] {
			u.Fatalf("%+v has %+v, want %v at a rank with %d", q, item, v, ranked[i][0])
		}
	}
	return answer
}

// expectBranch waits until the coordinator's picture of a shop passes a check.
func (u *upgrade) expectBranch(shop, what string, holds func(client.Branch) bool) {
	u.Helper()
	u.eventually(func() error {
		list, err := u.hq.Branches(u.Context())
		if err != nil {
			return err
		}
		for _, b := range list.Branches {
			if b.Name == shop && holds(b) {
				return nil
			}
		}
		return fmt.Errorf("%s is not %s: %+v", shop, what, list.Branches)
	})
}

func isBehind(b client.Branch) bool { return b.State == client.StateBehind }

// testFleet upgrades a fleet as the guide says: the coordinator first, and the shops long after.
func testFleet(t *testing.T, released string) {
	t.Parallel()
	const hour = 4 * time.Second
	u, present, rng := newUpgrade(t), launchtest.Binary(t), rand.New(rand.NewPCG(1, 2))
	u.flags = fmt.Sprint("--hour ", hour)
	shops, at, batches := []string{"leeds", "york"}, map[string]counts{"leeds": {}, "york": {}}, map[string]int{}
	feed := func() counts {
		added := counts{}
		for _, shop := range shops {
			c := traffic(rng)
			batches[shop]++
			u.send(shop, "p", batches[shop], c)
			at[shop].add(c)
			added.add(c)
		}
		return added
	}
	ship := func(binary string) {
		before := u.want["shop.example/leeds"]
		u.serve("leeds", binary, "shop.example/leeds")
		lines := u.want["shop.example/leeds"] - before
		at["leeds"].add(counts{"shop.example/leeds": {lines, 10 * lines}})
	}
	all := func() counts {
		sum := maps.Clone(at["leeds"])
		sum.add(at["york"])
		return sum
	}
	everything := client.Question{K: 4000, Also: []string{"bytes_saved"}}
	wipeYork := func() {
		u.stop("york")
		u.must(os.RemoveAll(filepath.Join(u.dir, "york")))
		at["york"], batches["york"] = counts{}, 0
	}
	acceptYorksLoss := func() {
		u.branch("york", released)
		u.expectBranch("york", "behind", isBehind)
		u.expectLogged("york", "batches that this branch has lost")
		_, err := u.hq.AcceptLoss(t.Context(), "york", "a test")
		u.must(err)
		u.expectTop(everything, all())
	}

	t.Log("All is of the release. A loss is accepted, and york's disk is then lost again.")
	u.must(os.WriteFile(filepath.Join(u.dir, "roster.csv"), []byte("name,kbps\nleeds,100000\nyork,100000\n"), 0o600))
	u.run(released, "pki init --dir pki")
	u.run(released, "pki issue --dir pki leeds york")
	u.coordinator(released)
	u.branch("leeds", released)
	u.branch("york", released)
	feed()
	ship(released)
	u.expectTop(everything, all())
	wipeYork()
	acceptYorksLoss()
	feed()
	u.expectTop(client.Question{}, all())
	u.stop("hq")
	wipeYork()

	t.Log("The coordinator is upgraded, and finds its marks. York's new machine joins with the release.")
	u.coordinator(present)
	u.expectBranch("leeds", "up", func(b client.Branch) bool { return b.State == client.StateUp })
	invitation, err := u.hq.Invite(t.Context(), "york", time.Hour)
	u.must(err)
	u.must(os.Remove(filepath.Join(u.dir, "pki/york.pem")))
	u.run(released, fmt.Sprintf("join --coordinator %s --identity pki/york.pem %s", u.addrs["hq"], invitation.Text))
	acceptYorksLoss()

	t.Log("Each kind of question is asked, and asked again after more traffic.")
	questions := []client.Question{
		{}, everything, {Cold: true}, {Plan: "tput"}, {Prefix: "/b/"}, {Prefix: "/c/3/", Also: []string{"bytes_saved"}},
		{Contains: []string{"/a/", "-1"}, Exclude: []string{"/2/", "/3/"}}, {Suffix: []string{"1.png", "2.js"}}, {Prefix: "/", Depth: 2},
	}
	for range 3 {
		feed()
		for _, q := range questions {
			u.expectTop(q, all())
		}
	}
	// A report that the coordinator misreads costs only a round, so exact answers alone would not show it.
	u.eventually(func() error {
		if answer := u.expectTop(client.Question{}, all()); answer.Rounds != 1 || !answer.Explain.Familiar {
			return fmt.Errorf("a familiar question took %+v", answer.Explain.Rounds)
		}
		return nil
	})
	found, err := u.hq.Item(t.Context(), "shop.example/leeds", client.Question{Wait: time.Minute})
	u.must(err)
	if uint64(found.Totals["requests"]) != u.want["shop.example/leeds"] {
		t.Errorf("the lookup gave %+v", found)
	}
	if partly := u.exact(client.Question{By: "misses"}).PartlyCounted["misses"]; partly.Branches != 2 || partly.Never != 1 {
		t.Errorf("only leeds has counted some misses, but the answer has %+v", partly)
	}

	t.Log("Windows are asked for, after the hours that york's loss has spoiled.")
	nextHour := func() time.Time {
		edge := time.Now().Add(hour + hour/4).Truncate(hour)
		time.Sleep(time.Until(edge) + hour/4)
		return edge
	}
	since, earlier := nextHour(), feed()
	edge, later := nextHour(), feed()
	u.expectTop(client.Question{Since: since, Until: edge}, earlier)
	u.expectTop(client.Question{Since: edge}, later)

	t.Log("The shops tell of their links and feeds, and have broken no rule.")
	u.must(u.client("leeds").ReportFeed(t.Context(), "nginx", true, ""))
	u.expectBranch("leeds", "fed", func(b client.Branch) bool {
		return slices.ContainsFunc(b.Feeds, func(f client.Feed) bool { return f.Name == "nginx" })
	})
	for _, shop := range shops {
		u.expectBranch(shop, "sound", func(b client.Branch) bool {
			return b.MeasuredKbps > 0 && b.Version != "" && !strings.Contains(fmt.Sprint(b.Warnings), "protocol_violation")
		})
	}

	t.Log("The authority is rotated, so the shops must renew their certificates.")
	certificate := read(t, filepath.Join(u.dir, "pki/york.pem"))
	u.run(present, "pki rotate --dir pki")
	u.coordinator(present)
	u.expectTop(everything, all())
	u.eventually(func() error {
		if read(t, filepath.Join(u.dir, "pki/york.pem")) == certificate {
			return errors.New("york has its old certificate")
		}
		return nil
	})

	t.Log("The shops are upgraded. Their folders, the shipper's and a backup are all of the release.")
	u.run(released, "backup --server http://"+u.addrs["york"]+" york.tar")
	for _, shop := range shops {
		u.branch(shop, present)
		feed()
		u.expectTop(everything, all())
	}
	ship(present)
	u.expectTop(everything, all())
	u.run(present, "restore york.tar --data restored")
}
