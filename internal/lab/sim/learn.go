package sim

import (
	"time"

	"github.com/fernway/treetop/internal/lab/netmodel"
)

// This file is the model of how package link learns a link that has changed. The result is exact,
// but it comes late, and the padding that is timed to find a rate fills a link that has slowed.

const (
	// A change of rate, round trip or loss is learned within these times.
	leastLearning, mostLearning = 2 * time.Second, 8 * time.Second
	// leastRate is the lowest that is believed, in bytes a second.
	leastRate = 2000

	// A train of padding has trainPackets, and lasts trainTime at the rate that is believed.
	trainPackets, trainTime = 8, 160 * time.Millisecond
	leastTrainBytes         = 100
	// It takes learningTrains, trainGap apart, to learn a new rate. One that is not the roster's is timed again every retrainEvery.
	learningTrains, trainGap = 2, time.Second
	retrainEvery             = 10 * time.Second
)

// startLearning has a new shape become known, unless it changes again first.
func (c *conn) startLearning(shape netmodel.Shape) {
	f := c.branch.fleet
	c.learning = shape
	unchanged := func() bool { return c.learning == shape && !c.ended }
	learned := f.between(leastLearning, mostLearning)
	f.after(learned, func() {
		if unchanged() {
			c.learn()
		}
	})
	if shape.Kbps == c.known.Kbps {
		return
	}
	train := func() bool {
		if unchanged() {
			c.down.train()
			c.up.train()
		}
		return unchanged()
	}
	for i := range learningTrains {
		f.after(learned-time.Duration(i+1)*trainGap, func() { train() })
	}
	if shape.Kbps != c.branch.Shape.Kbps {
		f.after(learned, func() { f.every(retrainEvery, train) })
	}
}

// learn makes the link's present shape known. A rate that is near the roster's is taken to be the roster's.
func (c *conn) learn() {
	c.known, c.learning = c.branch.state.Shape, c.branch.state.Shape
	rate := func(kbps int) float64 {
		if ratio := float64(c.branch.NominalKbps) / float64(kbps); kbps == 0 || 0.75 <= ratio && ratio <= 1.15 {
			kbps = c.branch.NominalKbps
		}
		return max(float64(kbps)*1000/8, leastRate)
	}
	c.down.rate, c.up.rate = rate(c.known.Kbps), rate(c.known.UpRate())
}

func (w *way) train() {
	size := min(max(int(w.rate*trainTime.Seconds()/trainPackets)-netmodel.HeaderBytes, leastTrainBytes), pageShard)
	for i := 0; i < trainPackets && w.spent() < tierOrdinary; i++ {
		w.transmit(size, false, nil)
	}
}
