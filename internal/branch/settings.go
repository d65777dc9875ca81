package branch

import (
	"encoding/json"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/durable"
)

const settingsFile = "fleet-settings"

// settings keeps the newest of the fleet's settings that a coordinator has sent. Each hello brings them again, so a damaged file counts as none.
type settings struct {
	path string
	log  *slog.Logger
	// own are the coordinators of the branch's flags. They are always dialled, so no mistake at headquarters can cut a branch off.
	own []string
	// changed gets a value when the settings have been replaced.
	changed chan struct{}
	// greeted means that a coordinator has sent a request. Its first has the settings, if there are any.
	greeted atomic.Bool
	scribe  scribe

	mu   sync.Mutex
	held client.Settings
	text []byte // of held, unless that came from the file
	// saved is the version in the file.
	saved int64
}

func openSettings(dir string, own []string, log *slog.Logger) *settings {
	s := &settings{path: filepath.Join(dir, settingsFile), log: log, own: own, changed: make(chan struct{}, 1)}
	var found client.Settings
	if text, err := os.ReadFile(s.path); err == nil && json.Unmarshal(text, &found) == nil {
		s.held, s.saved = found, found.Version
	}
	return s
}

// hear takes the settings in a request, if it has any.
func (s *settings) hear(text []byte) {
	defer s.greeted.Store(true)
	var told client.Settings
	if len(text) == 0 || json.Unmarshal(text, &told) != nil {
		return
	}
	if s.take(told, text) {
		s.scribe.write(s.save)
	}
}

// take keeps the newer settings, and reports whether the file lacks those.
func (s *settings) take(told client.Settings, text []byte) (unsaved bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if told.Version > s.held.Version {
		s.held, s.text = told, slices.Clone(text)
		s.log.Info("the fleet's settings have changed", "coordinators", told.Coordinators, "drop_params", told.DropParams, "keep_params", told.KeepParams)
		select {
		case s.changed <- struct{}{}:
		default:
		}
	}
	return s.held.Version != s.saved
}

// save writes until the file has the newest settings. Any that cannot be saved hold until a restart. The witness warns of the disk.
func (s *settings) save() {
	for {
		s.mu.Lock()
		version, saved, text := s.held.Version, s.saved, s.text
		s.mu.Unlock()
		if version == saved || durable.Replace(s.path, text) != nil {
			return
		}
		s.mu.Lock()
		s.saved = version
		s.mu.Unlock()
	}
}

func (s *settings) current() client.Settings {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.held
}

// unheard reports whether the branch is of a fleet whose settings it cannot know yet.
func (s *settings) unheard() bool {
	return len(s.own) > 0 && !s.greeted.Load() && s.current().Version == 0
}

// learned returns the fleet's coordinators that are not among the branch's own.
func (s *settings) learned() []string {
	return slices.DeleteFunc(slices.Clone(s.current().Coordinators), func(addr string) bool { return slices.Contains(s.own, addr) })
}

func (s *settings) coordinators() []string { return slices.Concat(s.own, s.learned()) }
