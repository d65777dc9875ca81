package client

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"time"
)

const (
	// FeedEvery is how often a feed should report, whether or not it has anything to send.
	FeedEvery = 10 * time.Second
	// FeedPatience is how long a feed may be silent or behind before its branch counts as not fed.
	FeedPatience = time.Minute
	// MaxFeeds is how many feeds a branch may have, and MaxFeedText the bytes of a name or a problem.
	MaxFeeds, MaxFeedText = 16, 200
	// ImportPrefix starts the name of an import, which is a feed until it has ended.
	ImportPrefix = "import-"
)

// A Feed is a producer that has promised to stay in touch with its branch, as a shipper does.
// A branch cannot tell why any other producer is quiet: its shop may just be closed.
type Feed struct {
	Name string `json:"name"`
	// SilentSeconds is the time since it last reported, and BacklogSeconds since it last had
	// sent all that it had.
	SilentSeconds  uint32 `json:"silent_seconds"`
	BacklogSeconds uint32 `json:"backlog_seconds"`
	// Problem is what it last said was holding it up.
	Problem string `json:"problem,omitempty"`
}

// MaxGapsListed is how many of its newest gaps a branch describes.
const MaxGapsListed = 3

// A Gap is a time in which a branch's log may have had lines that were never counted.
type Gap struct {
	// Since is zero if the start is not known.
	Since  time.Time `json:"since,omitzero"`
	Until  time.Time `json:"until"`
	Reason string    `json:"reason"`
}

// String describes the gap for people.
func (g Gap) String() string {
	when := "until " + g.Until.Format(time.RFC3339)
	if !g.Since.IsZero() {
		when = "from " + g.Since.Format(time.RFC3339) + " " + when
	}
	return when + " (" + g.Reason + ")"
}

// InTrouble reports whether the feed leaves its branch not fed.
func (f Feed) InTrouble() bool {
	return time.Duration(max(f.SilentSeconds, f.BacklogSeconds))*time.Second >= FeedPatience
}

// Trouble says what is wrong with a feed that is InTrouble.
func (f Feed) Trouble() string {
	trouble := fmt.Sprintf("the shipper %s has not caught up for %v", f.Name, time.Duration(f.BacklogSeconds)*time.Second)
	if silent := time.Duration(f.SilentSeconds) * time.Second; silent >= FeedPatience {
		trouble = fmt.Sprintf("the shipper %s has been silent for %v", f.Name, silent)
	}
	if f.Problem != "" {
		trouble += " (it said: " + f.Problem + ")"
	}
	return trouble
}

// ReportFeed tells a branch that the named feed is alive, and makes it a feed if it was not one. From then on
// it must report every FeedEvery, until RetireFeed. It makes one attempt.
//
// caughtUp means that at some time since its last report, the branch had acknowledged all that the feed had to send.
func (c *Client) ReportFeed(ctx context.Context, name string, caughtUp bool, problem string) error {
	return c.ReportFeedAs(ctx, name, "", caughtUp, problem)
}

// ReportFeedAs is ReportFeed for a program that may have been given the name of another. The branch expects each sender of a name.
func (c *Client) ReportFeedAs(ctx context.Context, name, sender string, caughtUp bool, problem string) error {
	_, err := c.reportFeed(ctx, url.Values{}, name, sender, caughtUp, problem)
	return err
}

// A FeedReply is what a branch tells a feed.
type FeedReply struct {
	// HourSeconds is the length of the fleet's hour.
	HourSeconds int64 `json:"hour_seconds"`
	// CountedUntil is the time of the newest counts, in Unix seconds, or 0. Older lines can no longer be placed at their own times.
	// It is 0 for a feed whose own batches the branch has lost, since those are wanted however late.
	CountedUntil int64 `json:"counted_until"`
}

// Hour returns the fleet's hour, for NewLogBatch.
func (r FeedReply) Hour() time.Duration { return time.Duration(r.HourSeconds) * time.Second }

// ReportLogFeed is ReportFeedAs for a feed whose batches come from NewLogBatch. Once it has not caught up for FeedPatience,
// and until it first has, the branch is listed in every window with an edge that it has yet to pass. So report at once on
// catching up. Lines that are older than such a report by over a minute count as late.
//
// The branch has acknowledged every line that the log had at the time caughtUp. That is zero if the feed has not caught up since its last report.
func (c *Client) ReportLogFeed(ctx context.Context, name, sender string, caughtUp time.Time, problem string) (FeedReply, error) {
	query := url.Values{"log": {"true"}}
	if !caughtUp.IsZero() {
		query.Set("as_of", caughtUp.UTC().Format(time.RFC3339))
	}
	return c.reportFeed(ctx, query, name, sender, !caughtUp.IsZero(), problem)
}

// ReportWaitingFeed is ReportLogFeed for a feed that cannot go on until a person does what problem
// says. Until it next catches up, the branch is listed by every question that its lines could change.
func (c *Client) ReportWaitingFeed(ctx context.Context, name, sender, problem string) error {
	return c.ReportDoubtingFeed(ctx, name, sender, problem, time.Time{})
}

// ReportDoubtingFeed is ReportWaitingFeed for a feed whose lines from a time on may have counted wrongly.
// They become a gap if the feed is retired or replaced before it next catches up. A zero time means that there are none.
func (c *Client) ReportDoubtingFeed(ctx context.Context, name, sender, problem string, since time.Time) error {
	query := url.Values{"log": {"true"}, "waits": {"true"}}
	if !since.IsZero() {
		query.Set("doubted_since", since.UTC().Format(time.RFC3339))
	}
	_, err := c.reportFeed(ctx, query, name, sender, false, problem)
	return err
}

// ReportRefusedFeed is ReportWaitingFeed for a program whose token the branch refuses. It must run on
// the branch's machine: as root, as the branch's user or in the group treetop-spool.
func (c *Client) ReportRefusedFeed(ctx context.Context, name, sender, problem string) error {
	query := url.Values{"sender": {sender}, "problem": {problem[:min(len(problem), MaxFeedText)]}}
	return c.callBranch(ctx, http.MethodPut, "/v1/refusals/"+segment(name)+"?"+query.Encode(), http.Header{}, nil, new(struct{}))
}

// RetireWaitingFeed ends the wait that a sender has reported, and retires its feed if that has never caught up.
func (c *Client) RetireWaitingFeed(ctx context.Context, name, sender string) error {
	query := url.Values{"waiting": {sender}}
	return c.callBranch(ctx, http.MethodDelete, "/v1/feeds/"+segment(name)+"?"+query.Encode(), http.Header{}, nil, new(struct{}))
}

func (c *Client) reportFeed(ctx context.Context, query url.Values, name, sender string, caughtUp bool, problem string) (reply FeedReply, err error) {
	query.Set("caught_up", strconv.FormatBool(caughtUp))
	if sender != "" {
		query.Set("sender", sender)
	}
	if problem != "" {
		query.Set("problem", problem[:min(len(problem), MaxFeedText)])
	}
	// A branch of an earlier release ignores a header, but would refuse a parameter.
	err = c.callBranch(ctx, http.MethodPut, "/v1/feeds/"+segment(name)+"?"+query.Encode(), http.Header{"Treetop-Keeps-Doubts": {"true"}}, nil, &reply)
	return reply, err
}

// AcceptGaps is AcceptLoss for only the gaps in a branch's logs. It never writes off a batch that the branch has lost.
func (c *Client) AcceptGaps(ctx context.Context, branch, reason string) (*AcceptedLoss, error) {
	return decode[AcceptedLoss](c.postJSON(ctx, "/v1/branches/"+url.PathEscape(branch)+"/accept-loss", map[string]any{"reason": reason, "only_gaps": true}))
}

// RetireFeed has a branch stop expecting a feed. Its counts stay.
func (c *Client) RetireFeed(ctx context.Context, name string) error {
	return c.callBranch(ctx, http.MethodDelete, "/v1/feeds/"+segment(name), http.Header{}, nil, new(struct{}))
}
