package link

import (
	"bytes"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"
)

// pieces returns what a message has pending, as a receiver would see it.
func pieces(m *outgoing) (all []piece) {
	for m.pending() {
		all = append(all, must(decode(m.take(time.Now()).frame)).(piece))
	}
	return all
}

func TestAnyLossWithinParityIsMadeUpAndAnyOtherRepaired(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		body := noise(1, rapid.OneOf(rapid.IntRange(0, 3000), rapid.IntRange(0, 200e3)).Draw(t, "size"))
		loss := rapid.Float64Range(minLoss, maxLoss).Draw(t, "loss")
		c, _ := chooseCode(len(body), odds{loss, loss}, rapid.Float64Range(minRate, maxRate).Draw(t, "rate"), 1e4)
		random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))

		out, in := newOutgoing(header{call: 7}, body, c), incoming{}
		for first := true; ; first = false {
			sent, lost, mostLost := pieces(out), map[int]int{}, 0
			random.Shuffle(len(sent), func(i, j int) { sent[i], sent[j] = sent[j], sent[i] })
			for _, p := range sent {
				if len(p.encode()) > maxFrames-2 {
					t.Fatalf("a piece of %d bytes does not fit a packet", len(p.encode()))
				}
				if random.Float64() < loss {
					lost[p.block]++
					mostLost = max(mostLost, lost[p.block])
					continue
				}
				for range 1 + random.IntN(2) {
					if got, complete, err := in.add(p); err != nil || complete && !bytes.Equal(got, body) {
						t.Fatalf("got %d bytes and error %v", len(got), err)
					} else if complete {
						return
					}
				}
			}
			if first && mostLost <= c.parity {
				t.Fatalf("%+v did not make up for %d losses", c, mostLost)
			}
			out.again(must(decode(need{7, in.missing()}.encode())).(need).spans, 2)
		}
	})
}

func TestTheLargestMessage(t *testing.T) {
	body, in := noise(1, MaxMessage), incoming{}
	c, _ := chooseCode(len(body), odds{minLoss, minLoss}, maxRate, 0)
	for _, p := range pieces(newOutgoing(header{}, body, c)) {
		if got, complete, err := in.add(p); err != nil || complete {
			if !bytes.Equal(got, body) {
				t.Errorf("got %d bytes and error %v", len(got), err)
			}
			return
		}
	}
	t.Error("the message never became whole")
}

// repairChance is chooseCode's arithmetic done slowly: it tries every pattern of loss.
func repairChance(shards, parity int, o odds) (chance float64) {
	for pattern := range 1 << (shards + parity) {
		p, next, lost := 1.0, o.loss, 0
		for i := range shards + parity {
			if pattern>>i&1 == 1 {
				p, next, lost = p*next, o.again, lost+1
			} else {
				p, next = p*(1-next), o.loss*(1-o.again)/(1-o.loss)
			}
		}
		if lost > parity {
			chance += p
		}
	}
	return chance
}

func TestChooseCodeAgainstEveryPatternOfLoss(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		size, stake := rapid.IntRange(1, maxShard).Draw(t, "size"), rapid.Float64Range(1, 2e4).Draw(t, "stake")
		o := odds{loss: rapid.Float64Range(minLoss, 0.1).Draw(t, "loss")}
		o.again = rapid.Float64Range(o.loss, maxAgain).Draw(t, "again")
		const rate = 2000 * bytesPerKbit
		cost := func(c code) float64 {
			shards := layout{size, c.shard}.shards()
			return float64(shards+c.parity)*(float64(c.shard+shardOverhead)/rate+packetCost(size)) + stake*repairChance(shards, c.parity, o)
		}
		chosen, miss := chooseCode(size, o, rate, stake)
		if want := repairChance(layout{size, chosen.shard}.shards(), chosen.parity, o); math.Abs(miss-want) > 1e-12 {
			t.Fatalf("%+v is said to miss with a chance of %v, not %v", chosen, miss, want)
		}
		for shards := 1; shards <= max(1, min(4, size/minShard)); shards++ {
			for parity := range 7 {
				if other := (code{ceilDiv(size, shards), parity}); cost(other) < cost(chosen)-1e-9 {
					t.Fatalf("chose %+v at a cost of %v, but %+v costs %v", chosen, cost(chosen), other, cost(other))
				}
			}
		}
	})
}

func TestGoodputMatchesTheCodeChosen(t *testing.T) {
	for _, o := range []odds{{0.001, 0.001}, {0.01, 0.01}, {0.03, 0.03}, {0.001, 0.67}, {0.01, 0.67}} {
		const size, rate = 2 * blockShards * maxShard, 1000 * bytesPerKbit
		c, _ := chooseCode(size, o, rate, Stake(2400)*0.4)
		wire := 2 * (blockShards + c.parity) * (c.shard + shardOverhead)
		if ratio := goodput(rate, o) / (rate * size / float64(wire)); math.Abs(ratio-1) > 0.05 {
			t.Errorf("at %+v, with %+v, goodput is off by a factor of %.2f", o, c, ratio)
		}
	}
}

func TestACallThatIsOverStaysOver(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var truth ledger
		var sent [][]byte
		for range 30 {
			if len(truth.open) > 0 && rapid.Bool().Draw(t, "finish") {
				i := rapid.IntRange(0, len(truth.open)-1).Draw(t, "which")
				truth.open = slices.Delete(truth.open, i, i+1)
			} else {
				truth = ledger{truth.next + 1, append(truth.open, truth.next)}
			}
			sent = append(sent, beat{ledger: truth}.encode())
		}
		var known ledger
		over := map[uint64]bool{}
		for _, datagram := range rapid.Permutation(sent).Draw(t, "order") {
			known.merge(must(decode(datagram)).(beat).ledger)
			for call := range truth.next {
				if over[call] && !known.over(call) || known.over(call) && !truth.over(call) {
					t.Fatalf("call %d is wrong in %+v", call, known)
				}
				over[call] = known.over(call)
			}
		}
		if !slices.Equal(known.open, truth.open) {
			t.Fatalf("after every beat, %v are open; want %v", known.open, truth.open)
		}
	})
}
