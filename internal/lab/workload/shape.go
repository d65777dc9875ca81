package workload

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"time"
)

// A Shape is the parameters of synthetic traffic. It is written as the name of
// a preset and then any changes, such as "disjoint,skew=0.5,age=10m".
// ShapeHelp says what each parameter means.
type Shape struct {
	Skew                      float64
	Overlap, Regional, Appeal float64
	Taste, Sizes              float64
	Spread, Lopsided          float64
	Churn, Crowd              float64
	Depth, Uneven             float64
	Partial, Ranged           float64
	Age                       time.Duration
}

var mixed = Shape{
	Skew: .8, Overlap: .3, Regional: .3, Appeal: 1, Taste: .5, Sizes: 1.5, Spread: .7,
	Depth: 3, Uneven: 1.2, Age: 24 * time.Hour,
}

type parameter struct {
	name        string
	value       *float64
	least, most float64
	meaning     string
}

func (s *Shape) parameters() []parameter {
	return []parameter{
		{"skew", &s.Skew, 0, 2, "the Zipf exponent of popularity"},
		{"overlap", &s.Overlap, 0, 1, "the share of a branch's keys that every branch has"},
		{"regional", &s.Regional, 0, 1, "the share that only its region has; the rest are its own"},
		{"appeal", &s.Appeal, .001, 1000, "a factor on the popularity of the keys that every branch has"},
		{"taste", &s.Taste, 0, 1, "how a key's popularity differs from branch to branch (σ of a lognormal)"},
		{"sizes", &s.Sizes, 0, 3, "how objects' sizes differ (σ)"},
		{"partial", &s.Partial, 0, 1, "the share of replies that are cut short"},
		{"ranged", &s.Ranged, 0, 1, "the share of objects that are only ever sent in ranges"},
		{"spread", &s.Spread, 0, 3, "how branches' traffic differs (σ)"},
		{"lopsided", &s.Lopsided, 0, 6, "the powers of ten over which branches' traffic and keys are spread besides"},
		{"churn", &s.Churn, 0, 120, "how many keys a minute start a climb into the top 300"},
		{"crowd", &s.Crowd, 0, 1e6, "how many leading keys of each pool have the same popularity and size"},
		{"depth", &s.Depth, 2, maxDepth, "how many directories deep the keys are, at most"},
		{"uneven", &s.Uneven, 0, 3, "the Zipf exponent of the sizes of a directory's subdirectories"},
	}
}

// The kinds of traffic. Treetop's targets are set for ordinary and for hard traffic.
const (
	Ordinary = "ordinary"
	Hard     = "hard"
	// Hopeless traffic has no skew, so that any exact answer needs nearly all the counts.
	Hopeless = "hopeless"
)

// A Preset is a named shape.
type Preset struct {
	Name, Kind string
	// Changes are how it differs from mixed.
	Changes string
}

// Presets are the shapes that have names.
var Presets = []Preset{
	{"shared", Ordinary, "overlap=1,regional=0"},
	{"mixed", Ordinary, ""},
	{"lopsided", Ordinary, "spread=0,lopsided=5"},
	{"drifting", Ordinary, "churn=4"},
	{"steep", Ordinary, "skew=1"},
	{"morning", Ordinary, "skew=0.7,age=1h,churn=4"},
	{"buried", Hard, "overlap=0.05,regional=0,appeal=0.095"},
	{"disjoint", Hard, "overlap=0,regional=0"},
	{"shallow", Hard, "skew=0.5"},
	{"young", Hard, "age=5m"},
	{"churning", Hard, "churn=30,age=1h"},
	{"crowded", Hard, "crowd=3000"},
	{"scattered", Hard, "overlap=0,regional=0,skew=0.5,age=10m"},
	{"compound", Hard, "overlap=0.05,regional=0,appeal=0.095,skew=0.57,age=24m,churn=17,crowd=271,sizes=0.9,taste=0.8,uneven=0.7"},
	{"crowded-churning", Hard, "skew=0.54,age=97m,churn=52,crowd=3916,sizes=1.1,taste=0.8,uneven=1.4"},
	{"crowded-buried", Hard, "overlap=0.05,regional=0,appeal=0.095,skew=0.78,age=1073m,crowd=2040,taste=0.8,uneven=1.7"},
	{"crowded-disjoint", Hard, "overlap=0,regional=0,skew=0.79,age=664m,crowd=3989,sizes=2.5,uneven=0.7"},
	{"shallow-buried", Hard, "overlap=0.05,regional=0,appeal=0.095,skew=0.51,age=990m,sizes=2,taste=0.3,uneven=0.5"},
	{"crowded-shallow", Hard, "skew=0.54,age=235m,crowd=1110,sizes=0.6,uneven=0.6"},
	{"flat", Hopeless, "overlap=1,regional=0,skew=0,sizes=0"},
}

// Shapes returns the names of the presets of the given kinds, or of all.
func Shapes(kinds ...string) (names []string) {
	for _, p := range Presets {
		if len(kinds) == 0 || slices.Contains(kinds, p.Kind) {
			names = append(names, p.Name)
		}
	}
	return names
}

// ParseShape reads a preset's name and any changes to it.
func ParseShape(text string) (Shape, error) {
	name, changes, _ := strings.Cut(text, ",")
	at := slices.IndexFunc(Presets, func(p Preset) bool { return p.Name == name })
	if at < 0 {
		return Shape{}, fmt.Errorf("no shape is called %q: choose one of %s", name, strings.Join(Shapes(), ", "))
	}
	s := mixed
	for change := range strings.FieldsFuncSeq(Presets[at].Changes+","+changes, func(r rune) bool { return r == ',' }) {
		if err := s.set(change); err != nil {
			return Shape{}, fmt.Errorf("shape %s: %w", text, err)
		}
	}
	if s.Overlap+s.Regional > 1+1e-9 {
		return Shape{}, fmt.Errorf("shape %s: overlap and regional must not add up to more than 1", text)
	}
	return s, nil
}

func (s *Shape) set(change string) (err error) {
	name, text, _ := strings.Cut(change, "=")
	if name == "age" {
		s.Age, err = time.ParseDuration(text)
		if err != nil || s.Age < 0 {
			return fmt.Errorf("age takes a duration such as 5m, not %q", text)
		}
		return nil
	}
	for _, p := range s.parameters() {
		if p.name == name {
			*p.value, err = strconv.ParseFloat(text, 64)
			if err != nil || !(p.least <= *p.value && *p.value <= p.most) {
				return fmt.Errorf("%s takes a number from %g to %g, not %q", name, p.least, p.most, text)
			}
			return nil
		}
	}
	return fmt.Errorf("there is no parameter %q", name)
}

// ShapeHelp describes the presets and the parameters.
func ShapeHelp() string {
	var help strings.Builder
	help.WriteString("A shape is a preset and then any changes, such as disjoint,skew=0.5. The presets, and how they differ from mixed:\n")
	for _, p := range Presets {
		fmt.Fprintln(&help, strings.TrimRight(fmt.Sprintf("    %-10s %-9s %s", p.Name, p.Kind, p.Changes), " "))
	}
	help.WriteString("The parameters, with their values in mixed:\n")
	for _, p := range mixed.parameters() {
		fmt.Fprintf(&help, "    %-13s %s\n", fmt.Sprintf("%s=%g", p.name, *p.value), p.meaning)
	}
	fmt.Fprintf(&help, "    %-13s how long the branches have been counting when they are loaded\n", fmt.Sprintf("age=%gh", mixed.Age.Hours()))
	return help.String()
}

// DrawShape draws the text of a shape of ordinary or of hard traffic.
//
// Ordinary traffic is shared, mixed, lopsided or drifting, with a skew from 0.7
// to 1 and an age of an hour or more. Hard traffic has at least one hardship:
// little overlap, a skew down to 0.5, an age down to five minutes, fast churn or a crowd.
func DrawShape(r *rand.Rand, kind string) string {
	between := func(least, most float64) float64 { return least * math.Pow(most/least, r.Float64()) }
	pick := func(names ...string) string { return names[r.IntN(len(names))] }
	preset, skew, minutes, more := pick("shared", "mixed", "lopsided", "drifting"), between(.7, 1), between(60, 24*60), ""
	if kind == Hard {
		hardships := []func(){
			func() { preset = pick("buried", "disjoint") },
			func() { skew = between(.5, .69) },
			func() { minutes = between(5, 59) },
			func() { more += fmt.Sprintf(",churn=%.0f", between(10, 60)) },
			func() { more += fmt.Sprintf(",crowd=%.0f", between(100, 5000)) },
		}
		sure := r.IntN(len(hardships))
		for i, add := range hardships {
			if i == sure || r.IntN(3) == 0 {
				add()
			}
		}
		more += fmt.Sprintf(",sizes=%.1f,taste=%.1f", between(.5, 2.5), between(.2, 1))
	}
	return fmt.Sprintf("%s,skew=%.2f,age=%.0fm%s,uneven=%.1f", preset, skew, minutes, more, between(.5, 2))
}
