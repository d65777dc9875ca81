package protocol

import (
	"bytes"
	"math"
	"math/bits"
	"math/rand/v2"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

// pieces returns what a message has pending, as a receiver would see it.
func pieces(m *outgoing) (all []piece) {
	for m.pending() {
		p := m.piece(m.take())
		all = append(all, must(decode(p.appendTo(nil))).(piece))
	}
	return all
}

func TestAnyLossWithinParityIsMadeUpAndAnyOtherRepaired(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		body := noise(1, rapid.OneOf(rapid.IntRange(0, 3000), rapid.IntRange(0, 200e3)).Draw(t, "size"))
		loss := rapid.Float64Range(minLoss, 0.4).Draw(t, "loss")
		random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))

		out, in := new(outgoing).reset(header{call: 7}, body, loss), incoming{}
		for first := true; ; first = false {
			sent := pieces(out)
			var missed []int
			random.Shuffle(len(sent), func(i, j int) { sent[i], sent[j] = sent[j], sent[i] })
			for _, p := range sent {
				if len(p.appendTo(nil)) > maxFrame {
					t.Fatalf("a piece of %d bytes does not fit a packet", len(p.appendTo(nil)))
				}
				if random.Float64() < loss {
					missed = append(missed, p.index)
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
			if first && len(missed) <= out.parity || len(sent) == 0 {
				t.Fatalf("a parity of %d did not make up for %d losses", out.parity, len(missed))
			}
			for _, at := range missed {
				out.lose(at)
			}
		}
	})
}

func TestTheLargestMessage(t *testing.T) {
	t.Parallel()
	body, in := noise(1, MaxMessage), incoming{}
	for _, p := range pieces(new(outgoing).reset(header{}, body, minLoss)) {
		if got, complete, err := in.add(p); err != nil || complete {
			if !bytes.Equal(got, body) {
				t.Errorf("got %d bytes and error %v", len(got), err)
			}
			return
		}
	}
	t.Error("the message never became whole")
}

// repairChance is parityFor's arithmetic done slowly: it tries every pattern of loss.
func repairChance(shards, parity int, loss float64) (chance float64) {
	for pattern := range uint(1) << (shards + parity) {
		if lost := bits.OnesCount(pattern); lost > parity {
			chance += math.Pow(loss, float64(lost)) * math.Pow(1-loss, float64(shards+parity-lost))
		}
	}
	return chance
}

func TestParityAgainstEveryPatternOfLoss(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		shards, loss := rapid.IntRange(1, 8).Draw(t, "shards"), rapid.Float64Range(minLoss, 0.02).Draw(t, "loss")
		parity, allowed := parityFor(shards, loss), missPerShard*float64(shards)
		if repairChance(shards, parity, loss) > allowed*1.001 || repairChance(shards, parity-1, loss) < allowed*0.999 {
			t.Fatalf("a parity of %d is not the least that is enough", parity)
		}
	})
}

func TestACallThatIsOverStaysOver(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var truth openCalls
		var sent [][]byte
		for range 30 {
			if len(truth.open) > 0 && rapid.Bool().Draw(t, "finish") {
				i := rapid.IntRange(0, len(truth.open)-1).Draw(t, "which")
				truth.open = slices.Delete(truth.open, i, i+1)
			} else {
				truth = openCalls{truth.next + 1, append(truth.open, truth.next)}
			}
			sent = append(sent, beat{openCalls: truth}.appendTo(nil))
		}
		var known openCalls
		over := map[uint64]bool{}
		for _, datagram := range rapid.Permutation(sent).Draw(t, "order") {
			known.merge(must(decode(datagram)).(beat).openCalls)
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
