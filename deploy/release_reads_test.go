package deploy

import (
	"fmt"
	"log/slog"
	"maps"
	"math"
	"math/rand/v2"
	"net"
	"net/http"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/fleet"
	"github.com/fernway/treetop/internal/item"
	"github.com/fernway/treetop/internal/link"
	"github.com/fernway/treetop/internal/pki"
	"github.com/fernway/treetop/internal/proof"
	"github.com/fernway/treetop/internal/report"
	"github.com/fernway/treetop/internal/report/reporttest"
	"github.com/fernway/treetop/internal/roster"
	"github.com/fernway/treetop/internal/wire"
)

// A reader is the part of a coordinator that sends reads and decodes replies. It has no plan, which
// might not choose every kind of read, and nothing that would hide a failed read by trying again.
type reader struct {
	*upgrade
	rng    *rand.Rand
	secret item.Secret
	member *fleet.Member
	pin    uint64
	// twin is a branch of this source, whose replies must mean the same as the release's.
	twin *report.Reporter
	// tables has the branch's requests and its bytes_saved.
	tables [2]reporttest.Table
	// used has each "Message.field" that has been sent or received.
	used map[string]bool
}

// testReads sends random reads to a branch of the release, over a link that loses packets, until every field of its ask.proto has been used.
func testReads(t *testing.T, released string, fields map[string]string) {
	t.Parallel()
	r, nat := startReader(t, released, time.Hour, 0)
	u := r.upgrade

	all, names := counts{}, proof.NoNames
	var base *report.Report
	for batch := 1; batch <= 40; batch++ {
		added := traffic(r.rng)
		// One key rises out of step.
		added[fmt.Sprint("/a/new-", batch)] = [2]uint64{100_000, 1}
		u.send("leeds", "p", batch, added)
		all.add(added)
		if batch == 20 {
			nat.move()
		}
		// Under a narrower prefix most of the base's values fall.
		prefix := pick(r.rng, "", "", "", "/b/", "/c/3/object-1")
		r.fillTables(all, prefix)
		if r.rng.IntN(2) == 0 {
			names = proof.NewNames(r.someIDs())
		}
		for range 3 {
			base = r.checkReport(prefix, base, names)
		}
		r.checkOthers(prefix)
	}
	// A branch sends a list of a megabyte only as fast as the coordinator says that it has read the pages.
	long := counts{}
	for i := range 500 {
		long[fmt.Sprint("/long/", i, strings.Repeat("x", 2000))] = [2]uint64{1, 1}
	}
	u.send("leeds", "q", 1, long)
	r.fillTables(long, "/long/")
	r.compare("/long/", &report.Request{Ask: &wire.Ask{List: &wire.List{}, WholeKeys: true, Paged: true}})

	key := slices.Min(slices.Collect(maps.Keys(all)))
	got := r.read("", &report.Request{Ask: &wire.Ask{Lookup: r.secret.ID([]byte(key)).Append(nil)}, Values: 4})[0].Values
	if !slices.Equal(got, []uint64{all[key][0], all[key][1], 0, 0}) {
		t.Errorf("%s has %v, want %v", key, got, all[key])
	}
	// Roofs speak of all keys, whatever the read selects.
	all.add(long)
	r.fillTables(all, "")
	roofs := r.read("/b/", &report.Request{Ask: &wire.Ask{Leaders: 1, Roofs: 2}})[0].Roofs
	if want := []item.Level{report.RoofLevel(r.tables[0]), report.RoofLevel(r.tables[1])}; roofs == nil || !slices.Equal(roofs.Levels, want) {
		t.Errorf("the roofs are %+v, want %v", roofs, want)
	}
	maps.Copy(r.used, readAgedRoofs(t, released))
	if fields["Tell.unnamed"] != "" {
		maps.Copy(r.used, readUnnamed(t, released))
	}
	present := declarations(read(t, "../internal/wire/ask.proto"))
	for name := range fields {
		if present[name] != "" && !r.used[name] {
			t.Errorf("no read has used %s: add one here", name)
		}
	}
}

// startReader starts a branch of the release, and a reader that reaches it through a NAT.
func startReader(t *testing.T, released string, hour, retention time.Duration, branchFlags ...string) (*reader, *nat) {
	u := newUpgrade(t)
	u.flags = fmt.Sprint("--hour ", hour, " --retention ", retention)
	u.run(released, "pki init --dir pki")
	u.run(released, "pki issue --dir pki leeds")
	r := &reader{upgrade: u, rng: rand.New(rand.NewPCG(1, 2)), used: map[string]bool{}}
	nat := startNAT(u, r.listen(hour, retention))
	u.addrs["hq"] = nat.inside.LocalAddr().String()
	u.flags += " " + strings.Join(branchFlags, " ")
	u.branch("leeds", released)
	u.expectUp(r.member)
	return r, nat
}

// readAgedRoofs reads a branch until its retention has let its one batch go, and returns the fields that were used.
func readAgedRoofs(t *testing.T, released string) map[string]bool {
	r, _ := startReader(t, released, 2*time.Second, 2*time.Second)
	r.send("leeds", "p", 1, counts{"/old": {1, 1}})
	r.eventually(func() error {
		roofs := r.read("", &report.Request{Ask: &wire.Ask{Leaders: 1, Roofs: 1}})[0].Roofs
		if roofs == nil || roofs.Source.Snapshot.SinceSeq != 1 {
			return fmt.Errorf("the roofs are %+v, want them to start after batch 1", roofs)
		}
		return nil
	})
	return r.used
}

// readUnnamed reads a branch that had no room for a key, and returns the fields that were used.
func readUnnamed(t *testing.T, released string) map[string]bool {
	r, _ := startReader(t, released, time.Hour, 0, "--key-limit 1")
	r.send("leeds", "p", 1, counts{"/old": {1, 1}})
	request, err := http.NewRequest(http.MethodPost, "http://"+r.addrs["leeds"]+"/v1/updates?producer=p&batch=2", strings.NewReader("key\trequests\n/new\t7\n"))
	r.must(err)
	request.Header = http.Header{"Content-Type": {"text/tab-separated-values"}, client.OverflowHeader: {"true"}}
	response, err := http.DefaultClient.Do(request)
	r.must(err)
	response.Body.Close()
	if got := r.read("", &report.Request{Ask: &wire.Ask{Leaders: 5}})[0]; got.Unnamed != (item.Unnamed{7}) || len(got.Leaders.Entries) != 1 {
		r.Errorf("%v is unnamed beside %v, want 7 requests beside one key", got.Unnamed, got.Leaders.Entries)
	}
	return r.used
}

func pick[T any](rng *rand.Rand, from ...T) T { return from[rng.IntN(len(from))] }

// listen runs a fleet of one branch, and returns its address.
func (r *reader) listen(hour, retention time.Duration) string {
	log := slog.New(slog.DiscardHandler)
	identity, err := pki.Load(filepath.Join(r.dir, "pki/coordinator.pem"))
	r.must(err)
	store, err := roster.OpenBolt(filepath.Join(r.dir, roster.BoltFile))
	r.must(err)
	defer store.Close()
	ledger := roster.NewLedger(store, log)
	list, err := roster.Parse([]byte("name,kbps\nleeds,100000\n"))
	r.must(err)
	_, err = ledger.SetRoster(r.Context(), list, client.RosterEdit{})
	r.must(err)
	r.secret, r.twin = identity.Secret(), report.NewReporter(identity.Secret(), report.PageBytes)
	hello := wire.NewHello("", r.secret, item.DefaultCounters(), hour, retention)
	f, err := fleet.New(fleet.Config{Addr: "127.0.0.1:0", Identity: identity, Ledger: ledger, Hello: hello, Share: 1, Logger: log})
	r.must(err)
	done := make(chan error)
	go func() { done <- f.Run(r.Context()) }()
	r.Cleanup(func() { r.must(<-done) })
	r.member = &f.Members().All[0]
	return f.Addr()
}

func (u *upgrade) expectUp(m *fleet.Member) {
	u.eventually(func() error {
		if absence := m.Status().Absence; absence != nil {
			return absence
		}
		return nil
	})
}

func (r *reader) fillTables(all counts, prefix string) {
	for counter := range r.tables {
		var table reporttest.Table
		for key, v := range all {
			if strings.HasPrefix(key, prefix) && v[counter] > 0 {
				table = append(table, proof.Entry{ID: r.secret.ID([]byte(key)), Key: key, Value: v[counter]})
			}
		}
		slices.SortFunc(table, func(a, b proof.Entry) int { return a.ID.Compare(b.ID) })
		r.tables[counter] = table
	}
}

// someIDs draws from a generator of its own, so that the fleet's random secret does not change which reads follow.
func (r *reader) someIDs() (ids []item.ID) {
	rng := rand.New(rand.NewPCG(r.rng.Uint64(), 0))
	for _, e := range r.tables[0] {
		if rng.IntN(10) == 0 {
			ids = append(ids, e.ID)
		}
	}
	return append(ids, r.secret.ID([]byte("/no such key")))
}

// read returns the decoded pages of the release's reply.
func (r *reader) read(prefix string, request *report.Request) (replies []*report.Reply) {
	r.Helper()
	first := request.Earlier == nil
	if first {
		r.pin++
	}
	r.note(request.Ask.ProtoReflect())
	read := &wire.Read{Pin: r.pin, Selection: wire.NewSelection(item.Selection{Prefix: prefix}), Ask: request.Ask}
	pages := make(chan fleet.Reply, 1)
	call := r.member.Call(&wire.Reads{Reads: []*wire.Read{read}, Take: first, OldestPin: r.pin},
		link.Request{Paged: request.Ask.Paged, MaxReply: request.MostBytes()}, func(page fleet.Reply) { pages <- page })
	defer call.Cancel()
	for {
		var page fleet.Reply
		select {
		case page = <-pages:
		case <-time.After(2 * time.Minute):
			r.Fatalf("read %d got no reply", r.pin)
		}
		parts, absence := page.Parts()
		if absence == nil {
			absence = parts[0].Absence
		}
		if absence != nil {
			r.Fatalf("read %d: %v", r.pin, absence)
		}
		r.note(parts[0].Tell.ProtoReflect())
		reply, err := request.Read(r.secret, parts[0].Page)
		if err != nil {
			r.Fatalf("read %d: %v", r.pin, err)
		}
		replies = append(replies, reply)
		if !reply.More {
			return replies
		}
		call.Resume()
	}
}

func (r *reader) note(m protoreflect.Message) {
	for field, value := range m.Range {
		r.used[fmt.Sprint(m.Descriptor().Name(), ".", field.Name())] = true
		if field.Message() != nil && !field.IsList() && !field.IsMap() {
			r.note(value.Message())
		}
	}
}

// checkReport holds a report against the counts, since a branch has some choice in what it tells.
func (r *reader) checkReport(prefix string, base *report.Report, names *proof.Names) *report.Report {
	renamer := report.NewRenamer(names)
	renaming := renamer.Whole(pick(r.rng, report.Form{Width: 8}, report.Form{Width: 9, Salt: 77}))
	switch n := r.rng.IntN(8); {
	case n == 0:
		base = nil
	case n > 2 && base != nil:
		renaming = renamer.From(base)
	}
	// Fingerprints of 12 bits are often shared. They cannot be mixed with longer ones in a view.
	request := &report.Request{Ask: &wire.Ask{SpareBits: 12, Also: pick[uint32](r.rng, 0, 1<<1)}}
	ask := &wire.ReportAsk{
		View: 1, Threshold: pick[uint32](r.rng, 4, 30, 30), MostCeilings: pick[uint32](r.rng, 10, 1000, 1000), FallbackLeaders: 5, WiderBase: r.rng.IntN(6) == 0,
	}
	request.AskForReport(ask, base, renaming)
	reply := r.read(prefix, request)[0]
	if !reply.Reported {
		r.Fatalf("read %d: no report came, or it was garbled (%t)", r.pin, reply.Garbled)
	}
	got, large := reply.Report, map[item.Fingerprint]int{}
	for _, e := range r.tables[0] {
		if lower, upper := got.Of(e.ID); e.Value < lower || e.Value > upper {
			r.Fatalf("read %d bounds %s = %d by %d and %d", r.pin, e.Key, e.Value, lower, upper)
		}
		if _, named := names.Index(e.ID); !named && e.Value > got.Threshold {
			large[e.ID.Fingerprint(got.Bits)]++
		}
	}
	if slices.ContainsFunc(got.Singles.Unpack(), func(c proof.Ceiling) bool { return large[c.Fingerprint()] > 1 }) {
		r.Fatalf("read %d has several items under a single ceiling", r.pin)
	}
	for i, value := range got.AlsoOf(1).Unpack() {
		if want := r.tables[1].Value(names.IDs()[i]); value != want {
			r.Fatalf("read %d has %d of another counter, want %d", r.pin, value, want)
		}
	}
	return got
}

// checkOthers sends the reads that have only one right reply.
func (r *reader) checkOthers(prefix string) {
	var fingerprints []item.Fingerprint
	for _, id := range r.someIDs() {
		fingerprints = append(fingerprints, id.Fingerprint(item.FingerprintBits))
	}
	opening := proof.NewOpening(fingerprints)
	opened := &report.Request{Ask: &wire.Ask{Also: pick[uint32](r.rng, 0, 1<<1)}}
	opened.AskForList(report.NewListAsk(opening))
	opened.AskForKeys(opening.Fingerprints(), 20)
	r.compare(prefix, opened)

	outlined := &report.Request{Ask: &wire.Ask{Leaders: 100, LeaderKeys: 5, Rising: 1}}
	outlined.AskForOutline(report.NewOutlineAsk(item.Directories{"", "/b/", "/b/1/", "/c/"}, []int{5, 30, 0, 200}))
	r.compare(prefix, outlined)

	r.compare(prefix, &report.Request{Ask: &wire.Ask{ValuesOf: [][]byte{[]byte(r.tables[0][0].Key), []byte("/no such key")}}, Values: 2})
	r.compare(prefix, &report.Request{Ask: &wire.Ask{ValuesOfIds: r.tables[0][0].ID.Append(nil)}, Values: 1})
	if r.rng.IntN(4) == 0 {
		r.compare(prefix, &report.Request{Ask: &wire.Ask{List: &wire.List{Above: 50}, Paged: true}})
	}
	leaders := r.compare(prefix, &report.Request{Ask: &wire.Ask{Leaders: 10, WholeKeys: true}})
	r.compare(prefix, &report.Request{Ask: &wire.Ask{List: &wire.List{Above: 5000, SkipLeaders: 10}, WholeKeys: true, Paged: true}, Earlier: leaders})
}

// compare holds what the release tells against what the twin does, and returns its first page.
func (r *reader) compare(prefix string, request *report.Request) *report.Reply {
	r.Helper()
	got := r.read(prefix, request)
	var also []report.Table
	if request.Ask.Also != 0 {
		also = append(also, r.tables[1])
	}
	var want []*report.Reply
	r.must(r.twin.Answer(r.tables[0], request.Ask, func(tell *wire.Tell) error {
		read := &wire.Read{Selection: wire.NewSelection(got[0].Selection), Ask: request.Ask}
		reply, err := request.Read(r.secret, report.Page{Branch: "leeds", Read: read, Snapshot: got[0].Snapshot, Number: len(want), Tell: reporttest.Recode(tell)})
		want = append(want, reply)
		return err
	}, also...))
	if got, want := meaning(got), meaning(want); !reflect.DeepEqual(got, want) {
		r.Fatalf("read %d, %v:\n got %.2000s\nwant %.2000s", r.pin, request.Ask, fmt.Sprintf("%+v", got), fmt.Sprintf("%+v", want))
	}
	if math.Abs(got[0].Total-want[0].Total) > want[0].Total/1e5 {
		r.Fatalf("read %d has the total %g, want %g", r.pin, got[0].Total, want[0].Total)
	}
	return got[0]
}

// meaning leaves out where one page ends and the next begins.
func meaning(pages []*report.Reply) report.Reply {
	first := pages[0]
	whole := report.Reply{Leaders: first.Leaders, Outline: first.Outline, ListedAlso: first.ListedAlso, Keys: first.Keys, Values: first.Values, Rising: first.Rising}
	for _, page := range pages {
		whole.Listed = append(whole.Listed, page.Listed...)
	}
	return whole
}

// A nat carries one branch's packets, and loses one in lossEvery each way. That makes the link use its parity and its repairs.
type nat struct {
	*upgrade
	coordinator string
	inside      net.PacketConn
	outside     atomic.Pointer[net.Conn]
	branch      atomic.Pointer[net.Addr]
}

const lossEvery = 37

func startNAT(u *upgrade, coordinator string) *nat {
	inside, err := net.ListenPacket("udp", "127.0.0.1:0")
	u.must(err)
	u.Cleanup(func() { inside.Close() })
	n := &nat{upgrade: u, coordinator: coordinator, inside: inside}
	n.move()
	go carry(inside, func(packet []byte, from net.Addr) {
		n.branch.Store(&from)
		_, _ = (*n.outside.Load()).Write(packet)
	})
	return n
}

// move gives the branch a new address, which it must prove without dialling again.
func (n *nat) move() {
	outside, err := net.Dial("udp", n.coordinator)
	n.must(err)
	n.Cleanup(func() { outside.Close() })
	if old := n.outside.Swap(&outside); old != nil {
		n.must((*old).Close())
	}
	go carry(outside.(net.PacketConn), func(packet []byte, _ net.Addr) { _, _ = n.inside.WriteTo(packet, *n.branch.Load()) })
}

func carry(from net.PacketConn, send func([]byte, net.Addr)) {
	packet := make([]byte, 2048)
	for count := 1; ; count++ {
		size, sender, err := from.ReadFrom(packet)
		if err != nil {
			return
		}
		if count%lossEvery != 0 {
			send(packet[:size], sender)
		}
	}
}
