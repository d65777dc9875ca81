package shops

import (
	"fmt"
	"net/url"
	"strings"
	"time"
)

// A Record is all that one run sent and got back, and all that it did to its fleet. Every time is from the check's own clock.
type Record struct {
	Kind Kind
	Seed uint64
	// Hour is the length of the fleet's.
	Hour time.Duration
	// Zone is that of its days, or empty for UTC.
	Zone string `json:",omitempty"`
	// Regions has each shop's region on the first roster.
	Regions map[string]string

	Batches  []*Batch
	Acts     []*Act
	Replies  []*Reply
	Searches []*Search
	Peaks    []Peak
	// Stuck says what the run waited for in vain, which ended it.
	Stuck string `json:",omitempty"`
}

// counters are those that every batch names, and Counts has a value for each.
var counters = [...]string{"requests", "bytes_saved", "misses"}

// Counts are increments or totals.
type Counts [len(counters)]uint64

func (c Counts) plus(d Counts) Counts {
	for i := range c {
		c[i] += d[i]
	}
	return c
}

// A Batch is some traffic of one shop: a numbered batch, or a day of a log that was imported.
type Batch struct {
	Shop     string
	Producer string `json:",omitempty"`
	Number   int    `json:",omitempty"`
	// At is the time of its lines. Without one it counts when it arrives.
	At      time.Time `json:",omitzero"`
	Objects map[string]Counts
	// Client is a text that is in the key of one client, and nowhere else.
	Client string `json:",omitempty"`
	// Gap means that the batch says that its log lacks lines at At.
	Gap bool `json:",omitempty"`
	// Sent is when it was first sent. Acked is zero until it is acknowledged, and Seq is from the first receipt.
	Sent, Acked time.Time
	Seq         uint64 `json:",omitempty"`
}

// An Action is something that was done to a shop, a coordinator or the fleet, or was seen of it.
type Action string

const (
	// heard means that a coordinator has answered with all that the shop had acknowledged at Began, and by Ended has had time to save that.
	heard Action = "heard"
	// inTouch means that the coordinator had the shop as connected at Began.
	inTouch    Action = "in touch"
	imported   Action = "import"
	shipped    Action = "ship"
	restore    Action = "restore"
	lateLines  Action = "late lines"
	loseDisk   Action = "lost disk"
	acceptLoss Action = "accept-loss"
	switchOff  Action = "switch off"
	// stop is a gentle one, of a shop or else of a coordinator. Failure is set unless it exited with 0.
	stop    Action = "stop"
	kill    Action = "kill"
	remove  Action = "remove"
	closing Action = "close"
	// move gives a shop another Region. Respell changes only the case of labels and their values.
	move    Action = "move"
	respell Action = "respell"
	// keepPersonal sets the fleet's Personal, and has Ended once every shop has heard of that.
	keepPersonal Action = "personal"
)

// An Act is one Action, which took effect between Began and Ended.
type Act struct {
	Action       Action
	Shop         string        `json:",omitempty"`
	Coordinator  int           `json:",omitempty"`
	Region       string        `json:",omitempty"`
	Personal     time.Duration `json:",omitempty"`
	Failure      string        `json:",omitempty"`
	Began, Ended time.Time
}

// A Reply is one question, as it was written, and what came of it.
type Reply struct {
	Coordinator int
	Target      string
	// Printed means that the body is what `treetop top --output csv` printed for that question.
	Printed bool `json:",omitempty"`
	// MayNotSeeClients means that the asker's token lacked the right "personal".
	MayNotSeeClients bool `json:",omitempty"`
	// Underway is when the coordinator was seen to be working on it, if anyone looked.
	Underway       time.Time `json:",omitzero"`
	Sent, Received time.Time
	// Status is 0 if no whole reply came, and Body then says why.
	Status int
	Body   string
}

func (r *Reply) String() string { return fmt.Sprintf("%s at coordinator %d", r.Target, r.Coordinator) }

func (r *Reply) path() string {
	path, _, _ := strings.Cut(r.Target, "?")
	return path
}

func (r *Reply) query() url.Values {
	_, text, _ := strings.Cut(r.Target, "?")
	query, _ := url.ParseQuery(text) // the judge goes by the parts that can be read
	return query
}

// A Search is one look through the files of all nodes.
type Search struct {
	Began time.Time
	// Found has a file for each Batch.Client that was in one.
	Found map[string]string
}

// A Peak is the most memory that a process has had, in bytes.
type Peak struct {
	Node        string
	Coordinator bool `json:",omitempty"`
	Bytes       int64
}
