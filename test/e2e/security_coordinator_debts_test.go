//go:build e2e

package e2e

import (
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/core/wire"
)

// A branch repeats its debts, its history and its stamp to every coordinator, so it must take none that the border refuses.
//
//test:alone
func TestAThiefOfTheCoordinatorsIdentityCannotHaveABranchBreakTheProtocol(t *testing.T) {
	t.Parallel()
	owe := func(debt *wire.Debt) *wire.Request { return &wire.Request{Body: &wire.Request_Owe{Owe: debt}} }
	crowd, claims, tip := map[string]uint64{}, map[string]*wire.Claim{}, &wire.Tip{Run: 7, Seq: 1000}
	for i := range uint64(5000) {
		crowd[fmt.Sprint("<<<<<<<<", i)] = 1
	}
	impossible := map[string]uint64{"p": math.MaxUint64, "\x01": 1, "": 1, strings.Repeat("x", 10_000): 1}
	for producer, batch := range impossible {
		claims[producer] = &wire.Claim{Batch: batch}
	}
	for i := range uint64(100) {
		tip.Past, tip.Losses = append(tip.Past, &wire.Point{Run: 10 + i, Seq: 900 - i}), append(tip.Losses, &wire.Loss{From: 3 * i, Found: 3*i + 1})
	}
	for name, request := range map[string]*wire.Request{
		"impossible batches":  owe(&wire.Debt{Progress: impossible}),
		"impossible claims":   owe(&wire.Debt{Tips: []*wire.Tip{{Run: 7, Seq: math.MaxUint64, Claims: claims}}}),
		"many producers":      owe(&wire.Debt{Progress: crowd}),
		"a long history":      owe(&wire.Debt{Tips: []*wire.Tip{tip}}),
		"a long stamp":        {Stamp: make([]byte, 300<<10)},
		"the last generation": {Body: &wire.Request_AcceptLoss{AcceptLoss: &wire.Debt{Generation: 1 << 40, Epochs: make([]uint64, 100)}}},
	} {
		t.Run(name, func(t *testing.T) {
			survivesACoordinatorsThief(newRig(t, 1, "b1"), func(ask func(*wire.Request) *wire.Reply) {
				request.SentAtMillis = time.Now().UnixMilli()
				request.KnownStamp = wire.StampID(ask(&wire.Request{}).GetStanding().GetStamp())
				ask(request)
			})
		})
	}
}
