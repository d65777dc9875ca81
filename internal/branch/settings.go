package branch

import (
	"encoding/json"
	"log/slog"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/branch/store"
	"github.com/fernway/treetop/internal/core/window"
)

// settingsFile names the settings in the store, and a copy, which is read only if the store has none.
const settingsFile = store.SettingsText

// settings keeps the newest of the fleet's settings that a coordinator has sent. Each hello brings them again, and they replace any of the same version.
type settings struct {
	path  string
	store *store.Store
	log   *slog.Logger
	// own are the coordinators of the branch's flags. They are always dialled, so no mistake at headquarters can cut a branch off.
	own []string
	// changed gets a value when the settings have been replaced.
	changed chan struct{}
	// greeted means that a coordinator has sent a request. Its first has the settings, if there are any.
	greeted atomic.Bool
	// copied means that the folder has the copy, so it has heard its settings itself. A backup has none, and its settings may be long out of date.
	copied atomic.Bool
	scribe scribe

	mu   sync.Mutex
	held client.Settings
	// text is that of held, unless that came from the copy. saved is the one that the store has.
	text, saved string
}

func openSettings(dir string, st *store.Store, own []string, log *slog.Logger) *settings {
	s := &settings{path: filepath.Join(dir, settingsFile), store: st, log: log, own: own, changed: make(chan struct{}, 1)}
	s.saved, _ = st.Kept(settingsFile)
	s.text = s.saved
	text, err := os.ReadFile(s.path) // if that fails, the next hello brings them
	s.copied.Store(err == nil)
	if s.saved != "" {
		text = []byte(s.saved)
	}
	var found client.Settings
	if json.Unmarshal(text, &found) == nil {
		s.held = found
	}
	s.keepPersonal()
	return s
}

// hear takes the settings in a request, if it has any.
func (s *settings) hear(text []byte) {
	defer s.greeted.Store(true)
	if !s.greeted.Load() || len(text) > 0 {
		defer s.keepPersonal() // before batches with personal counts are let in
	}
	var told client.Settings
	if len(text) == 0 || json.Unmarshal(text, &told) != nil {
		return
	}
	if s.take(told, text) || !s.copied.Load() {
		s.scribe.write(s.save)
	}
}

// keepPersonal gives the store the retention of the personal spaces. A restored branch goes by that of its backup
// until it hears the fleet's, and has batches with such counts wait meanwhile.
func (s *settings) keepPersonal() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.store.KeepPersonal(window.Personal{Seconds: s.held.PersonalSeconds, Since: s.held.PersonalSince})
}

// take keeps the newer settings, and reports whether the store lacks those.
func (s *settings) take(told client.Settings, text []byte) (unsaved bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if told.Version >= s.held.Version {
		s.text = string(text)
	}
	if told.Version >= s.held.Version && !reflect.DeepEqual(told, s.held) {
		s.held = told
		s.log.Info("the fleet's settings have changed", "coordinators", told.Coordinators, "zone", told.Zone, "drop_params", told.DropParams, "keep_params", told.KeepParams,
			"personal_seconds", told.PersonalSeconds)
		select {
		case s.changed <- struct{}{}:
		default:
		}
	}
	return s.text != s.saved
}

// save writes until the store has the newest settings. Any that cannot be saved hold until a restart. The witness warns of the disk.
func (s *settings) save() {
	for {
		s.mu.Lock()
		saved, text := s.saved, s.text
		s.mu.Unlock()
		if text == saved && s.copied.Load() || s.store.Keep(settingsFile, text) != nil || replaceSummed(s.path, []byte(text)) != nil {
			return
		}
		s.copied.Store(true)
		s.mu.Lock()
		s.saved = text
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
	return len(s.own) > 0 && !s.greeted.Load() && (s.current().Version == 0 || !s.copied.Load())
}

// learned returns the fleet's coordinators that are not among the branch's own.
// A branch with none of its own is in no fleet, whatever its folder says: it may be the rehearsal of a restore.
func (s *settings) learned() []string {
	if len(s.own) == 0 {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(s.current().Coordinators), func(addr string) bool { return slices.Contains(s.own, addr) })
}

func (s *settings) coordinators() []string { return slices.Concat(s.own, s.learned()) }
