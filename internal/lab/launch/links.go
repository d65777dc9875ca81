package launch

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"strconv"
	"strings"
	"time"

	"github.com/fernway/treetop/internal/lab/emulator"
	"github.com/fernway/treetop/internal/lab/netmodel"
)

// The named values of Spec.Links.
const (
	// ReferenceLinks differ as real ones do: many have a token bucket, some are
	// slower from the branch, and some have a wrong rate in the roster.
	ReferenceLinks = "reference"
	// FixedLinks have the same rates and round trips, and none of that.
	FixedLinks = "fixed"
	// NoLinks pass packets at once and lose none. They still count them, and can still be cut.
	NoLinks = "none"
)

// ReferenceLoss is the share of packets that the reference fleet loses, each way.
const ReferenceLoss = 0.001

// SmallMTU is that of a tunnel which is too narrow for a handshake's packets.
const SmallMTU = 1200

// The reference links, which docs/results/lab.md describes.
const (
	slowestKbps, fastestKbps = 128, 2000
	shortestRTT, longestRTT  = 200 * time.Millisecond, 600 * time.Millisecond
	worstLinkEvery           = 20

	// These are shares of the links. The rest have no bucket.
	shapedShare, policedShare = 0.4, 0.2
	// A shaper's bucket holds at least one packet.
	smallestPolicer, largestBucket = 8 << 10, 64 << 10

	asymmetricShare, wrongRateShare = 0.25, 0.05
	// A slower way up, and a wrong rate, are off by a factor in this range.
	leastFactor, mostFactor = 2, 8
)

// unlimitedKbps is what the roster says of a link that has no limit.
const unlimitedKbps = 100_000

// link returns the link of the fleet's ith branch, and the rate that the roster gives for it.
func (s Spec) link(i int) (shape netmodel.Shape, nominalKbps int, err error) {
	// Each branch has its own streams, so a larger fleet begins with the smaller one.
	stream := func(n uint64) *rand.Rand { return rand.New(rand.NewPCG(s.Seed, uint64(i)<<32|n)) }
	random, wrongRates := stream(0x11e5), s.WrongRates
	switch s.Links {
	case NoLinks:
	case FixedLinks:
		shape = fixedLink(i, random)
	case ReferenceLinks, "":
		shape = vary(fixedLink(i, random), stream(0xb0c))
		wrongRates = cmp.Or(wrongRates, wrongRateShare)
	default:
		rate, rtt, _ := strings.Cut(s.Links, "kbps/")
		var badRate, badRTT error
		shape.Kbps, badRate = strconv.Atoi(rate)
		shape.RTT, badRTT = time.ParseDuration(rtt)
		if badRate != nil || badRTT != nil {
			return shape, 0, fmt.Errorf("--links must be reference, fixed, none, or a rate and round trip such as 512kbps/300ms, not %q", s.Links)
		}
	}
	if s.Links != NoLinks {
		shape.Loss, shape.Burst, shape.CrossTraffic, shape.Jitter = s.Loss, s.Burst, s.CrossTraffic, s.Jitter
	}
	if s.Bucket != 0 || s.Policed {
		shape.Bucket, shape.Policed = s.Bucket, s.Policed
	}
	if s.Uplink > 0 && shape.Kbps > 0 {
		shape.UpKbps = max(1, int(s.Uplink*float64(shape.Kbps)))
	}
	nominal := float64(cmp.Or(shape.Kbps, unlimitedKbps))
	if random.Float64() < wrongRates {
		// A rate below the slowest link's is no mistake, but a limit that somebody has set.
		nominal = max(nominal*math.Pow(logUniform(random, leastFactor, mostFactor), float64(1-2*random.IntN(2))), min(nominal, slowestKbps))
	}
	return shape, max(1, int(nominal)), shape.Validate()
}

// firewall returns what the link of the fleet's ith branch drops. It has a stream of its own, so the links are otherwise the same without it.
func (s Spec) firewall(i int) (f emulator.Firewall) {
	random := rand.New(rand.NewPCG(s.Seed, uint64(i)<<32|0xf12e))
	f.NoUDP = random.Float64() < s.NoUDP
	if random.Float64() < s.SmallMTU {
		f.MTU = SmallMTU
	}
	return f
}

func fixedLink(i int, random *rand.Rand) netmodel.Shape {
	if i%worstLinkEvery == 0 {
		return netmodel.Shape{Kbps: slowestKbps, RTT: longestRTT}
	}
	return netmodel.Shape{
		Kbps: int(logUniform(random, slowestKbps, fastestKbps)),
		RTT:  (shortestRTT + time.Duration(random.Int64N(int64(longestRTT-shortestRTT)))).Round(time.Millisecond),
	}
}

// vary may give a link a bucket, and a slower way up.
func vary(shape netmodel.Shape, random *rand.Rand) netmodel.Shape {
	switch kind := random.Float64(); {
	case kind < shapedShare:
		shape.Bucket = int(logUniform(random, netmodel.MTU, largestBucket))
	case kind < shapedShare+policedShare:
		shape.Bucket, shape.Policed = int(logUniform(random, smallestPolicer, largestBucket)), true
	}
	if random.Float64() < asymmetricShare {
		shape.UpKbps = max(slowestKbps, int(float64(shape.Kbps)/logUniform(random, leastFactor, mostFactor)))
	}
	return shape
}

func logUniform(random *rand.Rand, least, most float64) float64 {
	return least * math.Pow(most/least, random.Float64())
}
