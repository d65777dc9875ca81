// Package demo makes up the traffic of a small chain of shops, for people to look at. It fits their links,
// rises and falls with the day, and has one incident. Package workload is for measuring.
package demo

import (
	"context"
	"errors"
	"fmt"
	"hash/fnv"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/window"
)

type counts = [6]uint64

const producer = "demo"

// In the incident, TroubledTill at TroubledShop keeps asking for TroubledKey, and gets a large error each time.
const (
	TroubledShop, TroubledTill, TroubledKey = "hull", "10.1.0.23", "shop.example/api/stock"
	// TroubleLength is how long that has gone on when the demo starts.
	TroubleLength = 25 * time.Minute
	// troubleShare is the part of the link that it takes.
	troubleShare, errorBytes = 0.75, 20_000
)

// Meanwhile every shop fetches parts of some firmware, each by a signed URL, so that only a ranking by path shows it.
const firmwarePath, firmwareShare, partBytes = "shop.example/fw/till-9.2.bin", 0.02, 100_000

const (
	// The past reaches back to the start of yesterday in any time zone.
	pastHours = 48
	// Requests are drawn from so many objects, which take about usualShare of a link at noon.
	objects, usualShare, meanBytes, missRate = 20_000, 0.2, 30_000, 0.15
	// mostDraws bounds the work for a long period. Each draw then stands for several requests.
	mostDraws = 1500
)

// Shops returns the name and the region of each.
func Shops() (names, regions []string) {
	for _, region := range []string{
		"north hull york leeds durham carlisle ripon", "south brighton dover reading oxford lewes ryde",
		"east norwich ely ipswich lincoln cromer diss", "west bath truro exeter wells bristol poole",
	} {
		words := strings.Fields(region)
		names, regions = append(names, words[1:]...), append(regions, slices.Repeat(words[:1], len(words)-1)...)
	}
	return names, regions
}

// A Shop is one branch's cache.
type Shop struct {
	Name, Region string
	Kbps         int
	Branch       *client.Client
	// Start is when the past ends and live traffic begins.
	Start time.Time
	sent  uint64
}

// Load sends the shop's past to its branch, as a batch for each period that a window can tell apart.
// A branch that has been in the demo before keeps the past that it has.
func (s *Shop) Load(ctx context.Context) error {
	next, err := s.Branch.ExpectedBatch(ctx, producer)
	if err != nil {
		return err
	}
	s.sent = next - 1
	if s.sent > 0 {
		return nil
	}
	grid := window.At(s.Start, int64(time.Hour/time.Second))
	for from := s.Start.Truncate(time.Hour).Add(-pastHours * time.Hour); from.Unix() < s.Start.Unix(); {
		until := time.Unix(min(grid.Ceil(from.Add(time.Second)), s.Start.Unix()), 0)
		batch := client.NewLogBatch(time.Hour, item.DefaultCounters()...)
		if err := s.send(ctx, batch, from, until, func(key string, c counts) error { return batch.AddLine(from, key, c[:]...) }); err != nil {
			return err
		}
		from = until
	}
	return nil
}

// Run sends live traffic until ctx ends. It waits for a branch that somebody has paused.
func (s *Shop) Run(ctx context.Context) error {
	for from := s.Start; ; {
		select {
		case <-ctx.Done():
			return nil
		case until := <-time.After(2 * time.Second):
			batch := client.NewBatch(item.DefaultCounters()...)
			if err := s.send(ctx, batch, from, until, func(key string, c counts) error { return batch.Add(key, c[:]...) }); err != nil {
				return err
			}
			from = until
		}
	}
}

func (s *Shop) send(ctx context.Context, batch *client.Batch, from, until time.Time, add func(string, counts) error) error {
	traffic := s.between(from, until)
	for _, key := range slices.Sorted(maps.Keys(traffic)) {
		if err := add(key, traffic[key]); err != nil {
			return err
		} else if err := s.addOthers(batch, key, traffic[key]); err != nil {
			return err
		}
	}
	if batch.Len() == 0 {
		return nil
	}
	s.sent++
	_, err := s.Branch.Deliver(ctx, client.Delivery{
		Producer: producer, Number: s.sent, Batch: batch,
		Earlier: func(uint64) (*client.Batch, error) { return nil, errors.New("the demo keeps no earlier batches") },
	})
	return err
}

func hash(text string) uint64 {
	h := fnv.New64a()
	h.Write([]byte(text))
	return h.Sum64()
}

// between returns the shop's traffic in a period.
func (s *Shop) between(from, until time.Time) map[string]counts {
	random := rand.New(rand.NewPCG(hash(s.Name), uint64(from.UnixNano())))
	round := func(x float64) uint64 { return uint64(x + random.Float64()) }
	linkBytes := float64(s.Kbps) * 1000 / 8
	daylight := 0.6 - 0.4*math.Cos(2*math.Pi*float64(from.Hour()*60+from.Minute())/(24*60))
	busy := 0.5 + float64(hash(s.Name)%100)/200
	requests := until.Sub(from).Seconds() * daylight * busy * usualShare * linkBytes / (meanBytes * missRate)
	traffic, each := map[string]counts{}, max(1, requests/mostDraws)
	for range round(requests / each) {
		rank := int(math.Pow(objects, random.Float64()))
		key, size := s.object(rank)
		c, n := traffic[key], round(each)
		switch chance := random.Float64(); {
		case rank%97 == 0:
			c[4] += n
		case chance < 2*missRate*math.Log(float64(rank+1))/math.Log(objects):
			c[0], c[2], c[3] = c[0]+n, c[2]+n, c[3]+n*size
		default:
			c[0], c[1] = c[0]+n, c[1]+n*size
		}
		traffic[key] = c
	}
	if began := s.Start.Add(-TroubleLength); s.Name == TroubledShop && until.After(began) {
		n := round(min(until.Sub(from), until.Sub(began)).Seconds() * troubleShare * linkBytes / errorBytes)
		traffic[TroubledKey] = counts{3: n * errorBytes, 5: n}
	}
	if began := s.Start.Add(-TroubleLength); until.After(began) {
		for range round(min(until.Sub(from), until.Sub(began)).Seconds() * firmwareShare * linkBytes / partBytes) {
			traffic[fmt.Sprintf("%s?sig=%016x", firmwarePath, random.Uint64())] = counts{1, 0, 1, partBytes}
		}
	}
	return traffic
}

// object returns the key and the size of the shop's object at a rank of popularity.
func (s *Shop) object(rank int) (key string, size uint64) {
	words := strings.Fields("autumn linen coffee garden shoes offer kitchen winter toys fresh outdoor")
	word, other := words[rank%len(words)], words[rank/len(words)%len(words)]
	spread := 50 + hash(fmt.Sprint(rank, "size"))%100
	switch rank % 10 {
	case 0:
		return fmt.Sprintf("media.example/video/%s/part-%d.ts", word, rank), 1500 * spread
	case 1, 2:
		return fmt.Sprintf("shop.example/js/%s-%d.js", word, rank), 200 * spread
	case 3:
		return fmt.Sprintf("shop.example/offers/%s/%s-%d.html", s.Region, word, rank), 80 * spread
	case 4:
		return fmt.Sprintf("staff.example/docs/%s/%d.pdf", word, rank), 400 * spread
	}
	return fmt.Sprintf("shop.example/img/%s/%s-%d.webp", word, other, rank), 130 * spread
}
