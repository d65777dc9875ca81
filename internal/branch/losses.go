package branch

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/fernway/treetop/internal/branch/store"
	"github.com/fernway/treetop/internal/core/anonymous"
	"github.com/fernway/treetop/internal/core/branchmark"
	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/lineage"
	"github.com/fernway/treetop/internal/core/wire"
	"github.com/fernway/treetop/internal/sys/durable"
)

// generationFile is one line of words: a tag that holds the format's version, the generation, EPOCH:GENERATION
// for each forgiven epoch, and the CRC-32 of what precedes it. No file means generation 0.
const (
	generationFile = "generation"
	generationTag  = "treetop-generation-v1"
)

// losses joins what the store owes to the losses that have been accepted.
//
// The branch remembers those so that it can tell a coordinator that has not heard
// of one yet, and that would otherwise put the debt back for good.
type losses struct {
	store *store.Store
	feeds *feeds
	path  string
	log   *slog.Logger

	// changing lets one change run at a time. It is held over I/O, so no question takes it.
	changing sync.Mutex
	// mu makes a snapshot and its debts agree with the rest, which change only under both locks.
	mu sync.RWMutex
	// accepted has only a generation and the forgiven epochs.
	accepted branchmark.Mark
	// owedIn is, while a loss is being accepted, the generation to which the store's debts belong.
	owedIn *branchmark.Mark
}

// A snapshot is the store's, with the losses that had been accepted when it was pinned.
type snapshot struct {
	*store.Snapshot
	accepted branchmark.Mark
	// debts is nil unless it is behind.
	debts branchmark.Progress
}

func openLosses(dir string, st *store.Store, log *slog.Logger) (*losses, error) {
	l := &losses{store: st, path: filepath.Join(dir, generationFile), log: log}
	text, err := os.ReadFile(l.path)
	if errors.Is(err, fs.ErrNotExist) {
		return l, nil
	} else if err != nil {
		return nil, err
	}
	l.accepted = parseGeneration(string(text))
	if string(text) != formatGeneration(l.accepted) {
		return nil, fmt.Errorf("%s is damaged: delete it, and coordinators will supply it again", l.path)
	}
	return l, nil
}

// parseGeneration skips what it cannot read. To check the text, format the result again.
func parseGeneration(text string) branchmark.Mark {
	accepted := branchmark.Mark{Forgiven: map[uint64]uint64{}}
	_, _ = fmt.Sscanf(text, generationTag+" %d", &accepted.Generation)
	for word := range strings.FieldsSeq(text) {
		var epoch, generation uint64
		if _, err := fmt.Sscanf(word, "%x:%d", &epoch, &generation); err == nil {
			accepted.Forgiven[epoch] = generation
		}
	}
	return accepted
}

func formatGeneration(accepted branchmark.Mark) string {
	line := fmt.Sprintf("%s %d ", generationTag, accepted.Generation)
	for _, epoch := range slices.Sorted(maps.Keys(accepted.Forgiven)) {
		line += fmt.Sprintf("%016x:%d ", epoch, accepted.Forgiven[epoch])
	}
	return fmt.Sprintf("%s%08x\n", line, crc32.ChecksumIEEE([]byte(line)))
}

func (l *losses) pin(heard store.Heard) snapshot {
	l.mu.RLock()
	defer l.mu.RUnlock()
	snap := snapshot{Snapshot: l.store.PinFor(heard), accepted: l.accepted}
	if snap.Behind() {
		snap.debts = l.store.Debts()
		if l.owedIn != nil {
			snap.accepted = *l.owedIn
		}
	}
	return snap
}

// owe records a debt, unless it is from an earlier generation and so may have been forgiven.
// If it was not, the coordinator tells it again once it knows the branch's generation.
func (l *losses) owe(debt *wire.Debt) error {
	l.changing.Lock()
	defer l.changing.Unlock()
	return l.oweLocked(debt)
}

// leastGenerationLimit is believed whatever the clock says. As milliseconds it is in 2004.
const leastGenerationLimit = 1 << 40

// checkDebt refuses what no coordinator would believe of the branch, since the branch would then repeat it for good.
// Coordinators believe a generation up to their time in milliseconds.
func (l *losses) checkDebt(debt *wire.Debt) error {
	if generation := debt.GetGeneration(); generation > max(l.accepted.Generation, uint64(max(time.Now().UnixMilli(), leastGenerationLimit))) {
		return fmt.Errorf("%d losses cannot have been accepted", generation)
	}
	for _, generation := range debt.GetForgiven() {
		if generation > debt.GetGeneration() {
			return fmt.Errorf("a forgiveness from generation %d is after the debt's own", generation)
		}
	}
	return nil
}

func (l *losses) oweLocked(debt *wire.Debt) error {
	if err := l.checkDebt(debt); err != nil {
		return err
	}
	if debt.GetGeneration() < l.accepted.Generation {
		return nil
	}
	// A doubt that the branch has reported comes back as a debt, and would cost it all its windows.
	progress, doubts := maps.Clone(debt.GetProgress()), l.store.Health().Unheard
	maps.DeleteFunc(progress, func(producer string, _ uint64) bool {
		return anonymous.Is(producer) && slices.Contains(doubts, producer)
	})
	if len(progress) > 0 {
		l.log.Warn("a coordinator knows of batches that this branch has lost; it is behind until their producers replay them", "last_batches", anonymous.InWords(progress))
	}
	var tips []lineage.Tip
	for _, t := range debt.GetTips() {
		if len(tips) == lineage.MaxTips || item.ProducersBytes(t.GetClaims()) > item.MaxProducersBytes {
			return errors.New("the debt has more tips or claims than any mark")
		}
		tips = append(tips, t.Lineage())
	}
	accepted := l.accepted.Merge(branchmark.Mark{Generation: debt.GetGeneration(), Forgiven: debt.GetForgiven()})
	var err error
	switch {
	case debt.GetVouches():
		err = l.store.Vouch(progress, tips...)
	case len(progress)+len(tips) == 0:
	case maps.Equal(accepted.Forgiven, l.accepted.Forgiven):
		err = l.store.Owe(progress, tips...)
	default:
		err = l.store.OweAfterAcceptance(progress, tips...)
	}
	if err != nil {
		return err
	}
	return l.save(accepted)
}

// acceptLoss writes off every debt. After a crash halfway the branch is still behind.
func (l *losses) acceptLoss(debt *wire.Debt) error {
	l.changing.Lock()
	defer l.changing.Unlock()
	// Owing it first makes the store remember the loss, for the windows that overlap it.
	if err := l.oweLocked(debt); err != nil {
		return err
	}
	l.publish(func() { l.owedIn = new(l.accepted) })
	defer l.publish(func() { l.owedIn = nil })
	if err := l.save(l.accepted.Accept(debt.GetEpochs())); err != nil {
		return err
	}
	l.feeds.presume()
	if err := l.store.AcceptLoss(append(l.feeds.logs(), logsOf(l.store.Health().Unheard)...)...); err != nil {
		return err
	}
	if err := l.store.AcceptGaps(); err != nil {
		return err
	}
	l.log.Warn("an administrator has accepted this branch's loss of data", "generation", l.accepted.Generation)
	return nil
}

// save puts accepted on the disk, and only then into force.
func (l *losses) save(accepted branchmark.Mark) error {
	if accepted.Generation == l.accepted.Generation {
		return nil
	}
	if err := replaceFile(l.path, formatGeneration(accepted)); err != nil {
		return fmt.Errorf("save the generation: %w", err)
	}
	l.publish(func() { l.accepted = accepted })
	return nil
}

// publish makes a change to what snapshots are pinned with.
func (l *losses) publish(change func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	change()
}

const temporarySuffix = ".new"

func replaceFile(path, text string) error {
	temporary := path + temporarySuffix
	if err := os.WriteFile(temporary, []byte(text), 0o600); err != nil {
		return err
	}
	if err := durable.Sync(temporary); err != nil {
		return err
	}
	if err := os.Rename(temporary, path); err != nil {
		return err
	}
	return durable.Sync(filepath.Dir(path))
}
