package branch

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"sync"

	"github.com/fernway/treetop/internal/store"
	"github.com/fernway/treetop/internal/wire"
)

// generationFile is one line: a tag that holds the format's version, the
// generation, and the CRC-32 of what precedes it. No file means generation 0.
const (
	generationFile = "generation"
	generationTag  = "treetop-generation-v1"
)

// standing joins what the store owes to the generation under which it owes it.
//
// Accepting a loss starts a new generation. The branch keeps that number so that
// it can ignore a coordinator that has not heard of the acceptance yet, and would
// otherwise put the debt back for good.
type standing struct {
	store *store.Store
	path  string
	log   *slog.Logger

	// mu makes a snapshot, its debts and its generation agree.
	mu         sync.RWMutex
	generation uint64
}

// A snapshot is the store's, with the generation in which it was pinned.
type snapshot struct {
	*store.Snapshot
	generation uint64
}

func openStanding(dir string, st *store.Store, log *slog.Logger) (*standing, error) {
	s := &standing{store: st, path: filepath.Join(dir, generationFile), log: log}
	text, err := os.ReadFile(s.path)
	if errors.Is(err, fs.ErrNotExist) {
		return s, nil
	} else if err != nil {
		return nil, err
	}
	if _, err := fmt.Sscanf(string(text), generationTag+" %d", &s.generation); err != nil || string(text) != formatGeneration(s.generation) {
		return nil, fmt.Errorf("%s is damaged: delete it, and coordinators will supply it again", s.path)
	}
	return s, nil
}

func formatGeneration(generation uint64) string {
	line := fmt.Sprintf("%s %d ", generationTag, generation)
	return fmt.Sprintf("%s%08x\n", line, crc32.ChecksumIEEE([]byte(line)))
}

func (s *standing) pin(heard store.Heard) snapshot {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return snapshot{s.store.PinFor(heard), s.generation}
}

// owe records a debt, unless it was written off in a later generation.
func (s *standing) owe(debt *wire.Debt) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.oweLocked(debt)
}

func (s *standing) oweLocked(debt *wire.Debt) error {
	if debt.GetGeneration() < s.generation {
		return nil
	}
	if progress := debt.GetProgress(); len(progress) > 0 {
		s.log.Warn("a coordinator knows of batches that this branch has lost; it is behind until their producers replay them", "last_batches", progress)
		if err := s.store.Owe(progress); err != nil {
			return err
		}
	}
	return s.raise(debt.GetGeneration())
}

// acceptLoss writes off every debt. After a crash halfway the branch is still behind.
func (s *standing) acceptLoss(debt *wire.Debt) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	// Owing it first makes the store remember the loss, for the windows that overlap it.
	if err := s.oweLocked(debt); err != nil {
		return err
	}
	if err := s.raise(s.generation + 1); err != nil {
		return err
	}
	if err := s.store.AcceptLoss(); err != nil {
		return err
	}
	s.log.Warn("an administrator has accepted this branch's loss of data", "generation", s.generation)
	return nil
}

func (s *standing) raise(generation uint64) error {
	if generation <= s.generation {
		return nil
	}
	if err := replaceFile(s.path, formatGeneration(generation)); err != nil {
		return fmt.Errorf("save the generation: %w", err)
	}
	s.generation = generation
	return nil
}

func replaceFile(path, text string) error {
	temporary := path + ".new"
	if err := os.WriteFile(temporary, []byte(text), 0o600); err != nil {
		return err
	}
	if err := syncPath(temporary); err != nil {
		return err
	}
	if err := os.Rename(temporary, path); err != nil {
		return err
	}
	return syncPath(filepath.Dir(path))
}

func syncPath(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}
