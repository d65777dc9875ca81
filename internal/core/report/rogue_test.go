package report

import (
	"errors"
	"maps"
	"math"
	"slices"
	"testing"

	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/proof"
	"github.com/fernway/treetop/internal/core/report/reporttest"
	"github.com/fernway/treetop/internal/core/wire"
)

func pack(at uint32, n uint64) []byte { return wire.Pack([]wire.Pair{{At: at, N: n}}) }

// outline has one directory. Each ceiling is a fingerprint << 8 | a level.
func outline(threshold, small item.Level, ceilings ...proof.Ceiling) *wire.Outline {
	w := outlineWriter{bits: item.FingerprintBits}
	w.directory(threshold, small, ceilings)
	return &wire.Outline{Codes: w.Bytes()}
}

func belowTheScale() *wire.Outline {
	w := outlineWriter{threshold: 2}
	w.directory(1, 0, nil)
	return &wire.Outline{Codes: w.Bytes()}
}

// Each case spoils an honest reply to a request that asks for some of everything.
func TestASpoiltReplyIsNotBelieved(t *testing.T) {
	for name, c := range map[string]struct {
		spoil func(p *wire.Tell)
		want  error
	}{
		"nothing":                    {func(*wire.Tell) {}, nil},
		"a total that is not one":    {func(p *wire.Tell) { p.Total = float32(math.NaN()) }, errMalformed},
		"a page not asked for":       {func(p *wire.Tell) { p.More = true }, errMalformed},
		"too few values":             {func(p *wire.Tell) { p.Values = nil }, errMalformed},
		"a value too large":          {func(p *wire.Tell) { p.Values[0] = item.MaxValue + 1 }, errMalformed},
		"no leaders":                 {func(p *wire.Tell) { p.Leaders = nil }, errMalformed},
		"too many leaders":           {func(p *wire.Tell) { p.Leaders.Entries = p.Listed }, errMalformed},
		"a key of no leader":         {func(p *wire.Tell) { p.Leaders.Keys = [][]byte{[]byte("/9")} }, errMalformed},
		"too many leaders' keys":     {func(p *wire.Tell) { p.Leaders.Keys = [][]byte{[]byte("/0"), []byte("/1")} }, errMalformed},
		"a rest too large":           {func(p *wire.Tell) { p.Leaders.Rest = item.MaxValue + 1 }, errMalformed},
		"a level off the scale":      {func(p *wire.Tell) { p.Leaders.Histogram = pack(item.Levels, 1) }, errMalformed},
		"an entry of 0":              {func(p *wire.Tell) { p.Listed.Values[0] = 0 }, errMalformed},
		"an entry too large":         {func(p *wire.Tell) { p.Listed.Values[0] = item.MaxValue + 1 }, errMalformed},
		"an entry twice":             {func(p *wire.Tell) { copy(p.Listed.Ids[item.IDBytes:], p.Listed.Ids[:item.IDBytes]) }, errMalformed},
		"an id cut short":            {func(p *wire.Tell) { p.Listed.Ids = p.Listed.Ids[1:] }, errMalformed},
		"a key that is none":         {func(p *wire.Tell) { p.Keys = append(p.Keys, []byte("\n")) }, errMalformed},
		"a key withheld":             {func(p *wire.Tell) { p.Listed.Ids, p.Keys = secret.ID(p.Keys[0]).Append(p.Listed.Ids), p.Keys[1:] }, errWithheld},
		"an entry with no id or key": {func(p *wire.Tell) { p.Keys = p.Keys[1:] }, errMalformed},
		"an entry with both":         {func(p *wire.Tell) { copy(p.Listed.Ids, secret.ID(p.Keys[0]).Append(nil)) }, errMalformed},
		"too many runners-up":        {func(p *wire.Tell) { p.Leaders.Runners = wire.Pack([]wire.Pair{{At: 1}, {At: 2}, {At: 3}}) }, errMalformed},
		"a runner-up of 0":           {func(p *wire.Tell) { p.Leaders.Runners = pack(0, gradeOf(p.Leaders.Rest)) }, errMalformed},
		"an entry over the runners":  {func(p *wire.Tell) { p.Leaders.Runners = pack(0, 100) }, errContradiction},
		"a leader over its report":   {func(p *wire.Tell) { p.Leaders.Entries.Values[0] *= 2 }, errContradiction},
		"leaders that omit a name":   {func(p *wire.Tell) { p.Leaders = &wire.Leaders{} }, errContradiction},
		"an entry over its report":   {func(p *wire.Tell) { p.Listed.Values[slices.Index(p.Listed.Values, 25_000)] *= 2 }, errContradiction},
		"a shift off the scale":      {func(p *wire.Tell) { p.Report.Shift = item.Levels }, errMalformed},
		"a threshold off it":         {func(p *wire.Tell) { p.Report.Raised = item.Levels - 20 }, errMalformed},
		"a new ceiling off it":       {func(p *wire.Tell) { p.Report.FromNothing, p.Report.Added = true, pack(0, item.Levels-21) }, errMalformed},
		"a ceiling raised off it":    {func(p *wire.Tell) { p.Report.Changed = pack(0, 2*item.Levels) }, errMalformed},
		"a ceiling below it":         {func(p *wire.Tell) { p.Report.Changed = pack(0, 2*item.Levels-1) }, errMalformed},
		"a change to no ceiling":     {func(p *wire.Tell) { p.Report.Changed = pack(18, 0) }, errMalformed},
		"a value for no name":        {func(p *wire.Tell) { p.Report.Increments = pack(2, 1) }, errMalformed},
		"a fingerprint too wide":     {func(p *wire.Tell) { p.Report.Added = pack(1<<24, 0) }, errMalformed},
		"too many ceilings":          {func(p *wire.Tell) { p.Report.Added = pack(0, 0) }, errMalformed},
		"another outline":            {func(p *wire.Tell) { p.Outline = outline(1, 5, 2, 1<<31|3) }, nil},
		"an outline cut short":       {func(p *wire.Tell) { p.Outline.Codes = p.Outline.Codes[:len(p.Outline.Codes)-1] }, errMalformed},
		"an outline too long":        {func(p *wire.Tell) { p.Outline.Codes = append(p.Outline.Codes, 0) }, errMalformed},
		"an outline too deep":        {func(p *wire.Tell) { p.Outline = outline(0, 0, 1, 2, 3) }, errMalformed},
		"an outline out of order":    {func(p *wire.Tell) { p.Outline = outline(0, 0, 2, 1) }, errMalformed},
		"an outline that wraps":      {func(p *wire.Tell) { p.Outline = outline(0, 0, 2<<8|1, 1<<8|1) }, errMalformed},
		"an outline at a threshold":  {func(p *wire.Tell) { p.Outline = outline(1, 0, 1) }, errMalformed},
		"an outline off the scale":   {func(p *wire.Tell) { p.Outline = outline(0, 0, item.Levels) }, errMalformed},
		"a directory off it":         {func(p *wire.Tell) { p.Outline = outline(item.Levels, 0) }, errMalformed},
		"its sum off it":             {func(p *wire.Tell) { p.Outline = outline(0, item.Levels) }, errMalformed},
		"a directory below it":       {func(p *wire.Tell) { p.Outline = belowTheScale() }, errMalformed},
		"no outline":                 {func(p *wire.Tell) { p.Outline = nil }, nil},
		"a size off the scale":       {func(p *wire.Tell) { p.Report.Size = item.Levels + 1 }, errMalformed},
		"half a syndrome":            {func(p *wire.Tell) { p.Report.Syndromes = make([]byte, 8) }, errMalformed},
		"too many syndromes":         {func(p *wire.Tell) { p.Report.Syndromes = make([]byte, locatorBytes*(mostStrangers+1)) }, errMalformed},
		"a twin without a name":      {func(p *wire.Tell) { p.Report.Twins = &wire.Entries{Ids: idOf("/5").Append(nil), Values: []uint64{1}} }, errMalformed},
		"a twin beside a value":      {func(p *wire.Tell) { p.Report.Twins = &wire.Entries{Ids: idOf("/0").Append(nil), Values: []uint64{1}} }, errMalformed},
		"a twin without an id":       {func(p *wire.Tell) { p.Report.Twins = &wire.Entries{Values: []uint64{1}} }, errMalformed},
		"another size":               {func(p *wire.Tell) { p.Report.Size = 1 }, errDigest},
		"another digest":             {func(p *wire.Tell) { p.Report.Digest += 2 }, errDigest},
		"another value":              {func(p *wire.Tell) { p.Report.Increments = pack(0, 1) }, errDigest},
		"another ceiling":            {func(p *wire.Tell) { p.Report.Changed = pack(0, 0) }, errDigest},
		"another threshold":          {func(p *wire.Tell) { p.Report.Raised = 1 }, errDigest},
		"another base":               {func(p *wire.Tell) { p.Report.FromNothing = true }, errDigest},
	} {
		branch, table := NewReporter(secret, PageBytes), reporttest.NewTable(harmonic(20, 100_000))
		r := reportOn(exchange(t, branch, table, reportOn(nil))[0].Report)
		var all []item.Fingerprint
		for _, e := range table {
			all = append(all, e.ID.Fingerprint(24))
		}
		r.AskForKeys(all, 10_000)
		r.AskForOutline(NewOutlineAsk(item.Directories{""}, []int{2}))
		r.AskForList(NewListAsk(proof.NewOpening(all)))
		r.Ask.Leaders, r.Ask.Runners, r.Ask.Report.MostCeilings = 3, 2, 18
		r.Ask.ValuesOf, r.Values, r.Ask.LeaderKeys = [][]byte{[]byte("/1")}, 1, 1
		page := tell(t, branch, table, r.Ask)[0]
		c.spoil(page)
		reply, err := read(r, Snapshot{}, page)
		if err == nil && reply.Garbled && !reply.Reported && !reply.Report.IsBaseFor(0) {
			err = errDigest
		}
		if !errors.Is(err, c.want) || err == nil && reply.Values[0] != 50_000 {
			t.Errorf("%s: got %v, want %v", name, err, c.want)
		}
	}
}

func TestALaterRoundMustAgreeWithAnEarlierOne(t *testing.T) {
	leaders := func() *Request { return &Request{Ask: &wire.Ask{Leaders: 3}} }
	reports := func() *Request { return reportOn(nil) }
	list := func() *Request { return &Request{Ask: &wire.Ask{List: &wire.List{}}} }
	for name, c := range map[string]struct {
		first, second func() *Request
		change        map[string]uint64
		seq           uint64
		want          error
	}{
		"the same":                    {leaders, reports, nil, 7, nil},
		"another snapshot":            {leaders, reports, nil, 8, errRepinned},
		"a named leader falls":        {leaders, reports, map[string]uint64{"/0": 5}, 7, errContradiction},
		"an unnamed leader falls":     {leaders, reports, map[string]uint64{"/2": 5}, 7, errContradiction},
		"a named item rises":          {reports, reports, map[string]uint64{"/0": 100_001}, 7, errContradiction},
		"a listed item falls":         {reports, list, map[string]uint64{"/0": 99_999}, 7, errContradiction},
		"an item is over the ceiling": {reports, list, map[string]uint64{"/5": 100_000}, 7, errContradiction},
		"an item is over the leaders": {leaders, list, map[string]uint64{"/5": 25_001}, 7, errContradiction},
	} {
		branch, counts, r := NewReporter(secret, PageBytes), harmonic(20, 100_000), c.second()
		r.Earlier = exchange(t, branch, reporttest.NewTable(counts), c.first())[0]
		maps.Copy(counts, c.change)
		if _, err := read(r, Snapshot{Epoch: 1, Seq: c.seq}, tell(t, branch, reporttest.NewTable(counts), r.Ask)[0]); !errors.Is(err, c.want) {
			t.Errorf("%s: got %v, want %v", name, err, c.want)
		}
	}
}

func TestAReportAllowsJustWhatItsBoundsDo(t *testing.T) {
	branch, table := NewReporter(secret, PageBytes), reporttest.NewTable(harmonic(200, 10_000))
	r := exchange(t, branch, table, reportOn(nil))[0].Report
	for first := range table {
		for last := first; last < min(first+5, len(table)); last++ {
			lower, upper := r.Of(table[last].ID)
			for _, value := range []uint64{lower - 1, lower, upper, upper + 1} {
				entries := slices.Clone(table[first : last+1])
				entries[last-first].Value = value
				if r.allows(entries) != (lower <= value && value <= upper) {
					t.Fatalf("%s is from %d to %d, and %d is judged wrongly", table[last].Key, lower, upper, value)
				}
			}
		}
	}
}

func TestADifferenceAppliedToTheWrongBaseIsGarbled(t *testing.T) {
	branch, table := NewReporter(secret, PageBytes), reporttest.NewTable(harmonic(20, 100_000))
	other := exchange(t, branch, reporttest.NewTable(harmonic(20, 100_001)), reportOn(nil))[0].Report
	page := tell(t, branch, table, reportOn(exchange(t, branch, table, reportOn(nil))[0].Report).Ask)[0]
	if reply, err := read(reportOn(other), Snapshot{}, page); err != nil || !reply.Garbled || reply.Report != nil {
		t.Errorf("got %+v, %v", reply, err)
	}
}

func TestABranchRefusesAnAskBeyondItsLimits(t *testing.T) {
	tooMany := make([]uint64, MaxNames+1)
	for i := range tooMany {
		tooMany[i] = uint64(i)
	}
	for name, ask := range map[string]*wire.Ask{
		"no ask":                           nil,
		"too many leaders":                 {Leaders: MaxLeaders + 1},
		"no bits":                          {SpareBits: 24},
		"a threshold off the scale":        {Report: &wire.ReportAsk{PrefixBits: 24, Threshold: item.Levels}},
		"too many ceilings":                {Report: &wire.ReportAsk{PrefixBits: 24, MostCeilings: MaxCeilings + 1}},
		"too long a prefix":                {Report: &wire.ReportAsk{PrefixBits: 25}},
		"too long a hash":                  {Report: &wire.ReportAsk{PrefixBits: 24, HashBits: mostHash + 1}},
		"a name too long":                  {Report: &wire.ReportAsk{PrefixBits: 4, HashBits: 1, Add: wire.PackSet([]uint64{32})}},
		"half a name":                      {Report: &wire.ReportAsk{PrefixBits: 24, Add: wire.PackSet([]uint64{1 << 23})[:3]}},
		"a drop of no name":                {Report: &wire.ReportAsk{PrefixBits: 24, Drop: wire.PackSet([]uint64{0})}},
		"too many names":                   {Report: &wire.ReportAsk{PrefixBits: 24, Add: wire.PackSet(tooMany)}},
		"no directories":                   {Outline: &wire.OutlineAsk{}},
		"directories that do not inflate":  {Outline: &wire.OutlineAsk{Directories: wire.AppendDeflated(nil, []byte{1, 0, 0})[:4]}},
		"no empty directory":               {Outline: NewOutlineAsk(item.Directories{"a"}, []int{1}).message},
		"directories out of order":         {Outline: NewOutlineAsk(item.Directories{"", "b", "a"}, []int{1, 1, 1}).message},
		"a directory cut short":            {Outline: &wire.OutlineAsk{Directories: wire.AppendDeflated(nil, []byte{1, 0, 0, 1, 0, 2, 'a'})}},
		"a directory that shares too much": {Outline: &wire.OutlineAsk{Directories: wire.AppendDeflated(nil, []byte{1, 0, 0, 1, 1, 1, 'a'})}},
		"too deep an outline":              {Outline: NewOutlineAsk(item.Directories{"", "a"}, []int{proof.MaxOutlined, 1}).message},
		"a fingerprint too wide":           {List: &wire.List{Under: pack(1<<24, 0)}},
	} {
		if err := NewReporter(secret, PageBytes).Answer(reporttest.Table{}, ask, func(*wire.Tell) error { return nil }); err == nil {
			t.Errorf("%s: it was answered", name)
		}
	}
}

func TestABranchThatIsSentAllTheNamesMustReport(t *testing.T) {
	r := reportOn(nil)
	if _, err := read(r, Snapshot{}, &wire.Tell{Leaders: &wire.Leaders{Rest: 1}}); !errors.Is(err, errMalformed) {
		t.Errorf("got %v", err)
	}
}
