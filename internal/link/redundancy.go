package link

import "math"

const (
	// A message is cut into shards of equal size, and each block of them gets
	// its own Reed-Solomon parity. The largest shard fits a 1,280-byte packet.
	minShard    = 128
	maxShard    = 1220
	maxShards   = MaxMessage / minShard
	blockShards = 64
	maxParity   = 24

	// shardOverhead is what is usually added to a shard on the wire.
	shardOverhead = packetOverhead + 8

	// Waits matter about stakePerLink times more than bytes. A fleet of under leastLinks can afford to count as that many.
	stakePerLink, leastLinks = 10, 2500
	// unhurried is the part of the stake that is left if nobody would wait for the repair.
	unhurried = 0.001
	// Parity may take this many seconds of the link, or this part of the
	// message if that is more. Only bursts of loss would ask for more.
	parityTime     = 0.15
	parityFraction = 0.3
)

// Stake returns the link time that is worth spending to avoid one repair, in round
// trips. A repair holds up all of the coordinator's links.
func Stake(links int) float64 { return stakePerLink * float64(max(links, leastLinks)) }

// packetCost stands for the work that a packet of such a message makes, in
// seconds of link time. It keeps fast links from sending copies without end.
// Messages of one packet are most of a coordinator's work, so theirs is higher.
func packetCost(size int) float64 {
	if size <= maxShard {
		return 0.025
	}
	return 0.005
}

// A code says how to send a message: in shards of a size, with so many more
// for each block. For a message of one shard, parity is plain copies.
type code struct{ shard, parity int }

// chooseCode returns the code with the least cost in seconds: the time that it
// takes on a link of that rate, plus the stake times the chance that a block
// needs repair. It also returns that chance. Smaller shards make parity cheaper
// and headers dearer.
func chooseCode(size int, o odds, rate, stake float64) (best code, miss float64) {
	fewest := max(1, ceilDiv(size, maxShard))
	most := max(fewest, min(4*fewest, size/minShard, blockShards))
	least := math.Inf(1)

	// lost[j] is the chance of exactly j losses before the k-th arrival.
	lost := [maxParity + 1]float64{1}
	for k := 1; k <= min(most, blockShards); k++ {
		start := o.loss
		if k > 1 {
			start = o.loss * (1 - o.again) / (1 - o.loss)
		}
		bursts := 0.0 // Σ over i ≥ 1 of again^(i-1) × the old lost[j-i]
		for j, old := range lost {
			lost[j] = (1-start)*old + start*(1-o.again)*bursts
			bursts = old + o.again*bursts
		}
		if k < min(fewest, blockShards) {
			continue
		}
		shard := ceilDiv(size, max(k, fewest))
		wire := float64(shard + shardOverhead)
		affordable := int(max(parityTime*rate/wire, parityFraction*float64(k), 1))
		repair := 1.0
		for parity := range min(affordable, max(12, 6+k/2), maxParity) + 1 {
			repair -= lost[parity]
			if cost := float64(k+parity)*(wire/rate+packetCost(size)) + stake*repair; cost < least {
				best, miss, least = code{shard, parity}, max(repair, 0), cost
			}
		}
	}
	return best, miss
}

// goodput returns about how many bytes of a large message cross a link each
// second, net of headers and of the parity that chooseCode gives a full block.
func goodput(rate float64, o odds) float64 {
	return rate * maxShard / (maxShard + shardOverhead) / (1 + min(1.3*math.Sqrt(o.loss)+o.again/2, parityFraction))
}

func ceilDiv(a, b int) int { return (a + b - 1) / b }
