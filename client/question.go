package client

import (
	"context"
	"fmt"
	"net/url"
	"strconv"
	"strings"
	"time"
)

// A Question asks for the top K keys by one counter. The zero Question asks
// for the coordinator's defaults: the top 100 by bytes_saved, over everything.
type Question struct {
	// Of is the key space, such as OfStatus. It is empty for objects.
	Of string
	By string
	K  int
	// Also names more counters to give for each item.
	Also []string
	// Sources names labels, such as "region" or "name", by which to break down the selection's traffic.
	Sources []string
	// Prefix keeps only the keys that start with it.
	Prefix string
	// Contains, Exclude and Suffix keep only the keys that have every one of Contains, none of Exclude, and one of Suffix if that has any.
	Contains, Exclude, Suffix []string
	// Depth, from 1 to 16, ranks groups of those keys. A key's group is its text up to and
	// including so many slashes after Prefix, or the whole key if it has fewer.
	Depth int
	// ByPath ranks keys by their text before the first question mark, which joins the signed URLs of one file.
	// Prefix, the filters and Depth then look at that text.
	ByPath bool
	// Where keeps only some branches. Each entry is LABEL=VALUE. Values of one
	// label are alternatives, and different labels must all match. LABEL!=VALUE leaves branches out.
	Where []string
	// Since and Until bound a time window, on any five minutes of the last two hours, whole hours of the last 48, the
	// fleet's last 35 midnights, or the starts of its last 13 months (see Fleet.Month). The zero time leaves that end open.
	Since, Until time.Time
	// Widen lets Since and Until be any times. The coordinator moves them
	// outwards to the nearest that branches keep, and the answer says where.
	// It is off because the answer would be about another window than the one asked for. Set it for times that come from a person or from Grafana,
	// as the command line does. The gain was not measured (journal 51 and 141).
	Widen bool
	// Last takes the place of Since: the window starts at the newest time that
	// branches keep and that is at least so long ago.
	Last time.Duration
	// Compare, with a window that has a start, gives each item its count in the same window so much earlier.
	// Branches keep fewer edges the older those are, so see Answer.Before for the window really used.
	Compare time.Duration
	// CompareMonths takes the place of Compare for whole months, such as 12 for a year.
	CompareMonths int
	// ByRise, with Compare, ranks by how much more an item has than before. K may then be at most 1,000.
	// Three rounds often prove only the first rows: see Missing.Unproven.
	ByRise bool
	// Wait is how long to wait for slow branches and large transfers. With
	// zero, the question has a deadline of 30 s.
	// It gains an exact answer where a branch would be late or over budget; how often was not measured. It is off because one slow branch then
	// holds up the answer. Set it when an answer quotes a wait (journal 06 and 07).
	Wait time.Duration
	// MaxAge accepts snapshots up to this old. With zero, they hold every
	// update that was acknowledged before the question arrived.
	// A kept answer took 11 ms in the first design (journal 230). It is off because such an answer may lack acknowledged updates. Set it for a
	// dashboard that many have open.
	MaxAge time.Duration
	// Explain asks for Answer.Explain.
	// That shows what each round cost and whom it waited for. It is off because it lengthens the reply, by how much was not measured. Set it to
	// learn why a question is slow, as journal 04 did.
	Explain bool
	// Tag marks the question in the list that Underway returns.
	Tag string

	// Plan, Alpha and Cold are for measuring, and need the right to administer.
	// Plan and Alpha override the coordinator's. Cold makes the coordinator
	// neither use nor change what it remembers of earlier questions.
	// They are off because they can only slow a question: TPUT took 59 s on 2,400 branches (journal 02). Set them to compare plans, or to time a
	// first question again (journal 47). Cold has no gain to measure.
	Plan  string
	Alpha float64
	Cold  bool
}

// scope returns the parameters that Top and Item share.
func (q Question) scope() url.Values {
	v := url.Values{}
	set(v, "of", q.Of, q.Of != "")
	for _, where := range q.Where {
		v.Add("where", where)
	}
	set(v, "since", q.Since.UTC().Format(time.RFC3339Nano), !q.Since.IsZero())
	set(v, "until", q.Until.UTC().Format(time.RFC3339Nano), !q.Until.IsZero())
	set(v, "widen", "true", q.Widen)
	set(v, "last", q.Last.String(), q.Last != 0)
	set(v, "wait", q.Wait.String(), q.Wait != 0)
	return v
}

// setKeysAndComparison adds the parameters that Top and Traffic share.
func (q Question) setKeysAndComparison(v url.Values) {
	set(v, "prefix", q.Prefix, q.Prefix != "")
	v["contains"], v["exclude"], v["suffix"] = q.Contains, q.Exclude, q.Suffix
	set(v, "compare", q.Compare.String(), q.Compare != 0)
	set(v, "compare", strconv.Itoa(q.CompareMonths)+"mo", q.CompareMonths != 0)
}

func set(v url.Values, name, value string, given bool) {
	if given {
		v.Set(name, value)
	}
}

// Top asks a question. An incomplete answer is not an error: look at its Status.
func (c *Client) Top(ctx context.Context, q Question) (*Answer, error) {
	v := q.scope()
	set(v, "by", q.By, q.By != "")
	set(v, "k", strconv.Itoa(q.K), q.K != 0)
	v["also"], v["sources"] = q.Also, q.Sources
	q.setKeysAndComparison(v)
	set(v, "depth", strconv.Itoa(q.Depth), q.Depth != 0)
	set(v, "group", "path", q.ByPath)
	set(v, "sort", "rise", q.ByRise)
	set(v, "max_age", q.MaxAge.String(), q.MaxAge != 0)
	set(v, "explain", "true", q.Explain)
	set(v, "tag", q.Tag, q.Tag != "")
	set(v, "plan", q.Plan, q.Plan != "")
	set(v, "alpha", strconv.FormatFloat(q.Alpha, 'g', -1, 64), q.Alpha != 0)
	set(v, "cold", "true", q.Cold)
	answer, err := getBest[Answer](ctx, c, "/v1/top", v)
	if err == nil && answer.Status != Exact && answer.Status != Incomplete {
		return nil, fmt.Errorf("the reply is not from a Treetop coordinator: its status is %q", answer.Status)
	}
	return answer, err
}

// Item returns one key's totals for every counter, and the branches that they
// come from. Of q it uses only Of, Where, the window, Wait, ByPath, and By, which the answer has even if no branch counts it.
// With ByPath it adds up all the keys that have this key's path, as a row of Top does.
func (c *Client) Item(ctx context.Context, key string, q Question) (*ItemAnswer, error) {
	v := q.scope()
	v.Set("key", key)
	set(v, "group", "path", q.ByPath)
	need(v, q.By)
	return getBest[ItemAnswer](ctx, c, "/v1/item", v)
}

// Branches returns the roster, with what a coordinator knows of each branch.
func (c *Client) Branches(ctx context.Context) (*Branches, error) {
	return getBest[Branches](ctx, c, "/v1/branches", nil)
}

// Fleet returns the fleet's counters, labels and hour.
func (c *Client) Fleet(ctx context.Context) (*Fleet, error) {
	return get[Fleet](ctx, c, "/v1/fleet", nil)
}

// Underway lists the questions on which the coordinator in use is at work.
func (c *Client) Underway(ctx context.Context) ([]Progress, error) {
	list, err := get[struct {
		Questions []Progress `json:"questions"`
	}](ctx, c, "/v1/questions", nil)
	if err != nil {
		return nil, err
	}
	return list.Questions, nil
}

// need names a counter that an answer must have. Only those of errors are ever left out.
func need(v url.Values, counter string) {
	set(v, "also", counter, strings.HasPrefix(counter, "errors_"))
}
