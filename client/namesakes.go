package client

import (
	"context"
	"crypto/sha256"
	"fmt"
	"maps"
	"net/http"
	"slices"

	"github.com/fernway/treetop/internal/core/window"
)

// ShipperOf returns NAME, if a producer is called as a shipper's are: NAME.RANDOM.
func ShipperOf(producer string) (name string, ok bool) { return window.ShipperOf(producer) }

// Namesakes says who has used a shipper's name at a branch.
type Namesakes struct {
	// Branch is the branch's name, and Fleet tells its fleet from any other. An earlier release gives neither.
	Branch string `json:"branch,omitempty"`
	Fleet  string `json:"fleet,omitempty"`
	// Producers are those called NAME.RANDOM of which the branch has more than a first batch.
	Producers []string `json:"namesakes,omitempty"`
	// Begun are those of which it has only the first.
	Begun []string `json:"begun,omitempty"`
	// Batches has the number of the last batch of each of the Producers, and Bookmark is that of the newest of those batches, if it had one.
	Batches  map[string]uint64 `json:"batches,omitempty"`
	Bookmark string            `json:"bookmark,omitempty"`
	// Lost has the last batch of each such producer that the branch knows it has lost.
	Lost map[string]uint64 `json:"lost,omitempty"`
	// Counted are the counters that some producer had named by the newest batch of the Producers.
	Counted []string `json:"counted,omitempty"`
	// CountedUntil is as in a FeedReply.
	CountedUntil int64 `json:"counted_until,omitempty"`
	// Senders are those that report as the feed NAME, and keep up.
	Senders []string `json:"senders,omitempty"`
	// Waiting are those that have reported that they wait for a person, and have not caught up since.
	Waiting []string `json:"waiting,omitempty"`
	// Counters are the branch's.
	Counters []string `json:"counters,omitempty"`
	// HourSeconds is the length of the fleet's hour.
	HourSeconds int64 `json:"hour_seconds,omitempty"`
	// Zones are the fleet's, from the same settings as Params.
	Zones
	// Imported has what imports have counted. Importing means that one is unfinished, and that the name has no Producers yet.
	Imported  []ImportedFile `json:"imported,omitempty"`
	Importing bool           `json:"importing,omitempty"`
	// Shipping means that a shipper, of any name, is among the branch's feeds.
	Shipping bool `json:"shipping,omitzero"`
	// Params are the fleet's, as the branch has last heard them, from the Settings of SettingsVersion. That is 0 if it has heard none.
	Params          Params `json:"params,omitzero"`
	SettingsVersion int64  `json:"settings_version,omitzero"`
	// PersonalSeconds and PersonalSince are from those Settings too.
	PersonalSeconds int64 `json:"personal_seconds,omitzero"`
	PersonalSince   int64 `json:"personal_since,omitzero"`
	// SettingsUnheard means that the fleet may have Params which the branch has had no chance to hear.
	SettingsUnheard bool `json:"settings_unheard,omitzero"`
}

// NamesakesHeader has what Seen returned when a shipper last found that it may go on. If the namesakes' batches
// are no longer those, the branch applies nothing, and replies with a Problem that says Overtaken.
const NamesakesHeader = "Treetop-Seen-Namesakes"

// Seen returns a digest of Batches, without those of the producer own.
func (n Namesakes) Seen(own string) string {
	sum := sha256.New()
	for _, producer := range slices.Sorted(maps.Keys(n.Batches)) {
		if producer != own {
			fmt.Fprintf(sum, "%s %d\n", producer, n.Batches[producer])
		}
	}
	return fmt.Sprintf("%x", sum.Sum(nil)[:16])
}

// Namesakes asks a branch about a name. It makes one attempt.
func (c *Client) Namesakes(ctx context.Context, name string) (found Namesakes, _ error) {
	err := c.callBranch(ctx, http.MethodGet, "/v1/shippers/"+segment(name), http.Header{}, nil, &found)
	if err == nil && len(found.Counters) == 0 {
		err = errNotBranch
	}
	return found, err
}
