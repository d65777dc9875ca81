package report

import (
	"bytes"
	"cmp"
	"errors"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/proof"
	"github.com/fernway/treetop/internal/core/wire"
	"github.com/fernway/treetop/internal/sys/prefetch"
)

// A Request is an ask, with what is needed to read the reply. Once it has been
// sent it never changes, so replies can be read on any goroutine.
type Request struct {
	Ask *wire.Ask
	// Earlier, if not nil, is what the branch has already said about the same
	// snapshot. A reply must agree with it.
	Earlier *Reply
	// Values is how many values the ask is for.
	Values int
	// Slab, which may be nil, is where its report goes.
	Slab *Slab

	base      *Report
	baseBytes int
	names     *ShortNames
	encoding  *slotEncoding
	rough     *proof.Rough
	// match is from the base's names to those.
	match   match
	keyed   []item.Fingerprint
	outline *OutlineAsk
	list    *ListAsk
	permit  *proof.Permit
}

// AskForReport adds to the request a report on the renaming's names. Base may be nil if the renaming is whole.
func (r *Request) AskForReport(ask *wire.ReportAsk, base *Report, renaming *Renaming) {
	base = base.asBaseFor(ask)
	r.Ask.Report, r.base, r.names, r.encoding = ask, base, renaming.to, plain
	ask.Drop, ask.Keep, ask.Add = renaming.drop, renaming.keep, renaming.add
	if renaming.whole {
		form := renaming.Form()
		ask.PrefixBits, ask.HashBits, ask.Salt = uint32(form.Prefix), uint32(form.Hash), form.Salt
	}
	if base != nil {
		ask.Base, r.match, r.baseBytes = base.digest, renaming.from(base.names), base.Bytes()
	}
}

// A ListAsk is an opening as it travels. The requests to many branches can share one.
type ListAsk struct {
	opening *proof.Opening
	under   []byte
}

// NewListAsk asks for every item under an opening.
func NewListAsk(o *proof.Opening) *ListAsk { return &ListAsk{o, PackFingerprints(o.Fingerprints())} }

// Bytes is its length on the wire.
func (a *ListAsk) Bytes() int { return len(a.under) }

// AskForList adds a list to the request.
func (r *Request) AskForList(ask *ListAsk) { r.Ask.List, r.list = &wire.List{Under: ask.under}, ask }

// AskForKeys adds to the request the key of each item under one of fps that is above floor.
func (r *Request) AskForKeys(fps []item.Fingerprint, floor uint64) {
	r.Ask.Keys, r.keyed = &wire.KeysAsk{Under: PackFingerprints(fps), Above: floor}, fps
}

// BaseBytes is the memory of the base, which the reply's report will about match.
func (r *Request) BaseBytes() int { return r.baseBytes }

// Prefetch asks the processor for the base. It spares Read a wait if it is called a microsecond earlier.
func (r *Request) Prefetch() { prefetch.Of(r.base) }

// MostBytes bounds an honest reply on the wire, or each page of it.
func (r *Request) MostBytes() int {
	// Each is the longest of its kind, with its framing.
	const entry, key, pair = item.IDBytes + 8, item.MaxKeyBytes + 16, 24
	ask, each := r.Ask, entry
	if ask.WholeKeys {
		each = key
	}
	others := item.CounterSet(ask.Also).Len()
	each += 8 * others
	size := 320 + MostRising*pair + 8*r.Values + 5*int(ask.Census.GetMost())
	if leaders := mostLeaders(ask); leaders > 0 {
		size += item.Levels*pair + int(leaders)*each + int(ask.Runners)*pair + int(min(leaders, ask.LeaderKeys))*key
	}
	if ask.Report != nil {
		size += pair * ((1+others)*r.names.Len() + others + int(ask.Report.MostCeilings))
		size += locatorBytes*mostStrangers + mostTwins*(entry+8*others)
	}
	if r.base != nil {
		size += pair * r.base.Told().Ceilings.Len()
	}
	if r.outline != nil {
		size += 2 * r.outline.Up
	}
	if ask.Paged {
		// The pager leaves out the framing, which triples the shortest key.
		return size + 3*PageBytes + each + key
	}
	under := func(packed []byte) int { return (r.mostUnderOne()*wire.Count(packed) + 32) << ask.SpareBits }
	if ask.List != nil {
		size += each * under(ask.List.Under)
	}
	if ask.Keys != nil {
		size += key * under(ask.Keys.Under)
	}
	return size
}

// mostUnderOne bounds the mean number of the branch's items under a fingerprint. Ids are hashes, so
// that is at most one for the keys in memory, and 120 for a branch that is full of keys on disk.
func (r *Request) mostUnderOne() int {
	if said := r.Earlier; said != nil {
		if items, _ := said.Report.Items(); items >= spilledItems || said.Leaders != nil && said.Leaders.Spilled {
			return 160
		}
	}
	return 4
}

// A Page is one page of a branch's reply to one read, with what its carrier knows of it.
type Page struct {
	// Branch is the name on the connection's certificate, and Read is what was sent on that connection.
	Branch   string
	Read     *wire.Read
	Snapshot Snapshot
	Sender   proof.Sender
	// Asked is when the read was sent, and Generation the branch's. Both are zero unless the read had it pin a new snapshot.
	Asked      time.Time
	Generation uint64
	// Coverage came with the snapshot. It too is set only by the read that pins.
	Coverage *item.Coverage
	// SlowMillis is by how much the snapshot's time is too early, if the branch's clock is known to be slow.
	SlowMillis int64
	// Number counts the reply's pages from 0.
	Number int
	// Ahead is how many batches the branch had beyond the Snapshot, if that is a window's.
	Ahead uint64
	Tell  *wire.Tell
}

// A Reply is one page of what a branch has told, checked. It never changes.
type Reply struct {
	proof.Source
	// Total is the sum of all selected values, roughly.
	Total float64
	// Sampled means that part of Total is an estimate.
	Sampled bool
	// Listable is the level of about how many items a list of everything has, if the ask compares.
	Listable item.Level
	// More means that further pages follow.
	More bool
	// Report is the report that was asked for, or else what the Leaders amount to, or else nil.
	Report *Report
	// Reported means that it is the one that was asked for.
	Reported bool
	// Garbled means that a report came, but failed the check of its digest.
	// Usually it had more strangers than could be located.
	Garbled bool
	Leaders *Leaders
	// Outline is nil if none was asked for, or if the branch has forgotten its directories.
	Outline *proof.Outline
	// Declaration is nil unless the ask is part of a census.
	Declaration *Declaration
	// Recap is nil unless the branch has sent one, which package outline checks. Ahead and SlowMillis are the page's.
	Recap      *wire.Recap
	SlowMillis int64
	Ahead      uint64
	// Fetching is nil unless the branch has sent a sample with a lookup. It is not checked.
	Fetching *wire.Fetching
	// Listed has the entries of a list, with any keys that came beside them.
	Listed []proof.Entry
	// ListedAlso has their other counters.
	ListedAlso proof.Columns
	Keys       map[item.ID]string
	// Values are those of the ask's ValuesOf and ValuesOfIds, or of its Lookup.
	Values []uint64
	// Rising has the level by which the item under each fingerprint has risen. It is a hint, and bounds nothing.
	Rising []proof.Ceiling

	bits int
	ask  *wire.Ask
	// page is the list's page, but for its entries, or nil.
	page *proof.Page
}

// Page returns the reply's part of a list. No List takes that of a reply which has none.
func (reply *Reply) Page() proof.Page {
	page := *cmp.Or(reply.page, new(proof.Page))
	page.Source, page.Bits, page.More, page.Entries, page.Also = reply.Source, reply.bits, reply.More, reply.Listed, reply.ListedAlso
	return page
}

// LeadersPage returns the reply's leaders as the whole list of the items that are above the others.
func (reply *Reply) LeadersPage() proof.Page {
	return proof.Page{Source: reply.Source, Opening: proof.Everything, Bits: reply.bits, Floor: reply.Leaders.Rest, Entries: reply.Leaders.Entries}
}

// valuedBy returns the items whose values an ask is for, in the order of the reply.
func valuedBy(ask *wire.Ask, secret item.Secret) (ids []item.ID) {
	for _, key := range ask.GetValuesOf() {
		ids = append(ids, secret.ID(key))
	}
	for id := range slices.Chunk(ask.GetValuesOfIds(), item.IDBytes) {
		ids = append(ids, item.ReadID(id))
	}
	return ids
}

// Given returns the items of the ask's ValuesOf and ValuesOfIds, with their values.
func (reply *Reply) Given(secret item.Secret) (entries []proof.Entry) {
	for i, id := range valuedBy(reply.ask, secret) {
		entries = append(entries, proof.Entry{ID: id, Value: reply.Values[i]})
	}
	return entries
}

// LookedUp reports whether the reply's Values are the counters that a lookup asks for.
func (reply *Reply) LookedUp(lookup []byte) bool {
	return slices.Equal(reply.ask.GetLookup(), lookup)
}

// After returns what a branch has said about one snapshot, apart from its lists: the
// reply's report, leaders and outline, or else the earlier ones. Earlier may be nil.
func (reply *Reply) After(earlier *Reply) *Reply {
	if earlier == nil && reply.Listed == nil && reply.Keys == nil && reply.Values == nil && reply.Rising == nil {
		return reply
	}
	said := Reply{Source: reply.Source, Listable: reply.Listable, Total: reply.Total, Sampled: reply.Sampled, bits: reply.bits}
	if earlier != nil && earlier.Source == reply.Source && earlier.bits == reply.bits {
		said = *earlier
	}
	if reply.Report != nil {
		said.Report, said.Reported = reply.Report, reply.Reported
	}
	said.Leaders, said.Outline, said.Garbled = cmp.Or(reply.Leaders, said.Leaders), cmp.Or(reply.Outline, said.Outline), reply.Garbled
	return &said
}

// LeadersAlone returns the reply with its leaders in place of its report.
func (reply *Reply) LeadersAlone() *Reply {
	return &Reply{Source: reply.Source, Total: reply.Total, Sampled: reply.Sampled, Leaders: reply.Leaders, Report: reply.LeadersReport(), bits: reply.bits}
}

var (
	errUnasked       = errors.New("the reply is to another request")
	errRepinned      = errors.New("it answered from another snapshot than in an earlier round")
	errContradiction = errors.New("it contradicted what it said in an earlier round")
	errWithheld      = errors.New("it withheld a key")
	errEmptyPage     = errors.New("it sent an empty page")
	errOutside       = errors.New("it sent a key that the question's prefix or filter rules out")
)

// Read checks one page of the reply. Whatever a branch sends, the result is
// within the limits of the request, and consistent with itself and with Earlier.
func (r *Request) Read(secret item.Secret, page Page) (*Reply, error) {
	ask, tell, bits := r.Ask, page.Tell, item.FingerprintBits-int(r.Ask.SpareBits)
	// A branch that looks up a key does nothing else, so its silence would pass for an empty list.
	if page.Read.GetAsk() != ask || ask.Lookup != nil && (ask.List != nil || ask.ValuesOf != nil || ask.ValuesOfIds != nil) {
		return nil, errUnasked
	}
	if tell == nil || !(tell.Total >= 0 && tell.Total <= math.MaxFloat32) || tell.More && !ask.Paged ||
		len(tell.Values) != r.Values || slices.ContainsFunc(tell.Values, func(v uint64) bool { return v > item.MaxValue && !IsSums(ask.Lookup) }) {
		return nil, errMalformed
	}
	if len(tell.Squeezed) > 0 {
		if err := tell.Unsqueeze(r.MostBytes()); err != nil {
			return nil, err
		}
	}
	source := proof.Source{Branch: page.Branch, Selection: page.Read.Selection.Item(), Snapshot: page.Snapshot, Asked: page.Asked, Generation: page.Generation}
	source.Sender, source.Coverage = page.Sender, page.Coverage
	unnamed, err := readUnnamed(tell.Unnamed)
	if err != nil {
		return nil, err
	}
	source.Unnamed = unnamed
	source.Lost, err = readLoss(tell, source.Selection)
	if err != nil {
		return nil, err
	}
	source.Before, err = r.readEarlier(page)
	if err != nil {
		return nil, err
	}
	if source.Selection.Space != item.Objects {
		seq := page.Snapshot.Seq + page.Ahead
		if !tell.SpaceCoverage.Possible(seq) {
			return nil, errMalformed
		}
		source.SpaceCoverage = tell.SpaceCoverage.Item(page.Snapshot.Epoch, seq)
	}
	if r.Earlier != nil {
		source.Asked, source.Generation = r.Earlier.Asked, r.Earlier.Generation
		source.Coverage, source.SpaceCoverage = r.Earlier.Coverage, r.Earlier.SpaceCoverage
		if source != r.Earlier.Source {
			return nil, errRepinned
		}
	}
	reply := &Reply{Source: source, Total: float64(tell.Total), Sampled: tell.Sampled && (source.Selection.Filter != item.Filter{} || source.Selection.Paths()), More: tell.More, Values: tell.Values, Recap: tell.Recap, Ahead: page.Ahead, bits: bits, ask: ask}
	reply.SlowMillis = page.SlowMillis
	if ask.Lookup != nil {
		reply.Fetching = tell.Fetching
	}
	reply.Listable = item.Level(tell.Before.GetItems())
	// A branch that is sent all the names needs no base, so it has no reason to send no report.
	if ask.Report.GetPrefixBits() > 0 && tell.Report == nil {
		return nil, errMalformed
	}
	if ask.Report != nil && tell.Report != nil {
		reply.Report, err = r.apply(tell.Report, bits)
		reply.Reported, reply.Garbled = err == nil, err == errDigest
		if err != nil && !reply.Garbled {
			return nil, err
		}
	}
	if ask.Leaders > 0 || ask.Report != nil && (tell.Report == nil || tell.Leaders != nil) {
		reply.Leaders, err = readLeaders(tell.Leaders, ask, secret)
		if err != nil {
			return nil, err
		}
		if !reply.Reported {
			reply.Report = reply.LeadersReport()
		} else if !reply.LeadersReport().allowsNamed(reply.Report) {
			// A plan may take the leaders for the report, so they must not take back its values.
			return nil, errContradiction
		}
	}
	if reply.Report != nil {
		reply.Report.Source, reply.Report.Total = source, reply.Total
		reply.Report.Sampled = reply.Sampled
	}
	if r.outline != nil && tell.Outline != nil {
		reply.Outline, err = r.outline.read(tell.Outline, bits)
		if err != nil {
			return nil, err
		}
	}
	if ask.Census != nil {
		reply.Declaration, err = readDeclaration(tell.Declaration, ask.Census)
		if err != nil {
			return nil, err
		}
	}
	if ask.Rising != 0 {
		reply.Rising, err = readRising(tell.Rising, bits)
		if err != nil {
			return nil, err
		}
	}
	if err := r.readListed(reply, tell, secret, bits); err != nil {
		return nil, err
	}
	if err := cmp.Or(r.describePage(reply, page.Number), reply.checkSelected()); err != nil {
		return nil, err
	}
	if reply.More && len(reply.Listed)+len(reply.Keys) == 0 {
		return nil, errEmptyPage
	}
	if !reply.agrees(reply) || r.Earlier != nil && !(reply.agrees(r.Earlier) && r.Earlier.agrees(reply)) {
		return nil, errContradiction
	}
	return reply, nil
}

func readLeaders(told *wire.Leaders, ask *wire.Ask, secret item.Secret) (*Leaders, error) {
	most := mostLeaders(ask)
	if told == nil || told.Rest > item.MaxValue || len(told.Entries.GetValues()) > int(most) || len(told.Keys) > int(ask.LeaderKeys) {
		return nil, errMalformed
	}
	entries, err := readEntries(told.Entries, secret, ask.WholeKeys, 1)
	if err != nil {
		return nil, err
	}
	for _, key := range told.Keys {
		i, listed := slices.BinarySearchFunc(entries, proof.Entry{ID: secret.ID(key)}, byID)
		if !listed || item.CheckKey(key) != nil {
			return nil, errMalformed
		}
		entries[i].Key = string(key)
	}
	h := new(item.Histogram)
	if wire.Unpack(told.Histogram, item.Levels, func(c wire.Pair) { h[c.At] = uint32(min(c.N, math.MaxUint32)) }) != nil {
		return nil, errMalformed
	}
	l := &Leaders{Entries: entries, Rest: told.Rest, Histogram: h, Spilled: told.Spilled}
	return l, l.readRunners(told.Runners, ask.Runners, item.FingerprintBits-int(ask.SpareBits))
}

func (r *Request) readListed(reply *Reply, tell *wire.Tell, secret item.Secret, bits int) (err error) {
	if r.Ask.Keys != nil {
		reply.Keys = map[item.ID]string{}
		for _, key := range tell.Keys {
			if item.CheckKey(key) != nil {
				return errMalformed
			}
			reply.Keys[secret.ID(key)] = string(key)
		}
	}
	if r.Ask.List == nil {
		return nil
	}
	reply.Listed, reply.ListedAlso, err = readRows(r.withKeyedIDs(tell.Listed, reply.Keys, bits), secret, r.Ask.WholeKeys, item.CounterSet(r.Ask.Also))
	if err != nil || r.Ask.Keys == nil {
		return err
	}
	for i, e := range reply.Listed {
		if _, keyed := slices.BinarySearch(r.keyed, e.ID.Fingerprint(bits)); keyed && e.Value > r.Ask.Keys.Above {
			reply.Listed[i].Key = reply.Keys[e.ID]
			if reply.Listed[i].Key == "" {
				return errWithheld
			}
		}
	}
	return nil
}

// withKeyedIDs returns a list's entries with all their ids. Those whose keys are on the page have travelled without.
func (r *Request) withKeyedIDs(listed *wire.Entries, keys map[item.ID]string, bits int) *wire.Entries {
	if r.list == nil || r.Ask.WholeKeys || len(keys) == 0 || len(listed.GetIds())%item.IDBytes != 0 {
		return listed
	}
	ids := slices.DeleteFunc(slices.Collect(maps.Keys(keys)), func(id item.ID) bool { return !r.list.opening.Has(id.Fingerprint(bits)) })
	for id := range slices.Chunk(listed.GetIds(), item.IDBytes) {
		ids = append(ids, item.ReadID(id))
	}
	slices.SortFunc(ids, item.ID.Compare)
	whole := &wire.Entries{Values: listed.GetValues(), Also: listed.GetAlso()}
	for _, id := range ids {
		whole.Ids = id.Append(whole.Ids)
	}
	return whole
}

// describePage notes what the reply's list is of, by the ask that was sent.
func (r *Request) describePage(reply *Reply, number int) error {
	list := r.Ask.List
	if list == nil {
		return nil
	}
	page := new(proof.Page)
	reply.page = page
	switch {
	case len(list.Under) == 0:
		page.Opening = proof.Everything
	case r.list != nil && bytes.Equal(list.Under, r.list.under) && list.SkipLeaders == 0:
		page.Opening = r.list.opening
	default:
		return errUnasked
	}
	page.Floor, page.Number = list.Above, number
	if list.SkipLeaders == 0 {
		return nil
	}
	// The same snapshot always has the same leaders, so those of the earlier round are the ones that the list skips.
	if r.Earlier == nil || r.Earlier.Leaders == nil || len(r.Earlier.Leaders.Entries) != int(list.SkipLeaders) {
		return errUnasked
	}
	skipped := r.Earlier.Leaders.Entries
	for _, e := range reply.Listed {
		if _, twice := slices.BinarySearchFunc(skipped, e, byID); twice {
			return proof.ErrPage
		}
	}
	if number == 0 {
		page.Skipped = skipped
	}
	return nil
}

// checkSelected returns an error if some key in the reply cannot be in the selection that was asked for.
func (reply *Reply) checkSelected() error {
	if len(reply.Listed)+len(reply.Keys) == 0 && reply.Leaders == nil {
		return nil
	}
	mayHave := reply.Selection.Sieve()
	outside := func(e proof.Entry) bool { return e.Key != "" && !mayHave(e.Key) }
	if slices.ContainsFunc(reply.Listed, outside) || reply.Leaders != nil && slices.ContainsFunc(reply.Leaders.Entries, outside) {
		return errOutside
	}
	for _, key := range reply.Keys {
		if !mayHave(key) {
			return errOutside
		}
	}
	return nil
}

// agrees reports whether every exact value in the reply is within the bounds of the other's report.
func (reply *Reply) agrees(other *Reply) bool {
	if other.Report == nil {
		return true
	}
	if reply.Leaders != nil && other.Reported && !other.Report.allows(reply.Leaders.Entries) {
		return false
	}
	if reply.Reported && reply != other && !other.Report.allowsNamed(reply.Report) {
		return false
	}
	if !other.Leaders.allows(reply.Listed, reply.bits) {
		return false
	}
	return other.Report.allows(reply.Listed) && other.Report.allowsAlso(reply.ListedAlso, nil, func(i int) item.ID { return reply.Listed[i].ID })
}

// allowsNamed reports whether the values of another report's names are within r's bounds.
func (r *Report) allowsNamed(other *Report) bool {
	c, ids := cursor{bounds: &r.Bounds, walk: r.Walk()}, other.Names.IDs()
	w := workspaces.Get().(*workspace)
	defer w.release()
	// Most are small, and come before the next of r's own names.
	var next uint64
	for i, value := range other.Values.AddTo(w.zeros(len(ids))) {
		if ids[i].Hi < next && value <= r.Threshold {
			continue
		}
		if !c.allows(ids[i], value, other.Rough.Has(i)) {
			return false
		}
		next = math.MaxUint64
		if c.name < r.Names.Len() {
			next = r.Names.IDs()[c.name].Hi
		}
	}
	if len(r.Also) == 0 {
		return true
	}
	also := make(proof.Columns, len(other.Also))
	for counter, values := range other.Also {
		also[counter] = values.Unpack()
	}
	return r.allowsAlso(also, other.Rough, func(i int) item.ID { return ids[i] })
}

// allows reports whether some entries, in id order, are within the report's bounds.
func (r *Report) allows(entries []proof.Entry) bool {
	if len(entries) == 0 {
		return true
	}
	// A page of a long list starts far into the report.
	c := cursor{bounds: &r.Bounds, walk: r.Walk()}
	c.name, _ = r.Names.Index(entries[0].ID)
	return !slices.ContainsFunc(entries, func(e proof.Entry) bool { return !c.allows(e.ID, e.Value, false) })
}

// A cursor does the work of Bounds.Of for rising ids, without searching for each.
type cursor struct {
	bounds *proof.Bounds
	name   int
	walk   proof.Walk
}

func (c *cursor) allows(id item.ID, value uint64, rough bool) bool {
	b, ids, name := c.bounds, c.bounds.Names.IDs(), c.name
	for name < len(ids) && (ids[name].Hi < id.Hi || ids[name].Hi == id.Hi && ids[name].Lo < id.Lo) {
		name++
	}
	c.name = name
	if name < len(ids) && ids[name] == id {
		return mayBeOne(b, b.Values, name, value, rough)
	}
	return value <= b.Threshold || value <= b.Threshold+c.walk.Excess(id.Fingerprint(b.Bits))
}
