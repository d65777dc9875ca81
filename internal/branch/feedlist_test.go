package branch

import (
	"bytes"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"
)

func (m *machine) callFeeds(method, path string) {
	b := m.send()
	defer b.stop()
	want(m.T, call(m, b.Node, method, "/v1/feeds/"+path, "", nil), "200", "")
}

// wantLogs checks which shippers the branch's windows wait for after a start.
func (m *machine) wantLogs(names ...string) {
	m.Helper()
	b := m.send()
	defer b.stop()
	var got []string
	for _, id := range b.feeds.ids() {
		if b.feeds.byID[id].log {
			got = append(got, id.name)
		}
	}
	if !slices.Equal(got, names) {
		m.Errorf("it waits for %q, want %q", got, names)
	}
}

func (m *machine) damage(file, old, with string) {
	path := filepath.Join(m.Dir, file)
	text, err := os.ReadFile(path)
	check(m, err)
	if !bytes.Contains(text, []byte(old)) {
		m.Fatalf("%s has %q", file, text)
	}
	check(m, os.WriteFile(path, bytes.Replace(text, []byte(old), []byte(with), 1), 0o600))
}

// folderLosses are ways to lose a folder. Each has learn called before that.
var folderLosses = map[string]func(m *machine, learn func()){
	"a restore":                    func(m *machine, learn func()) { learn(); m.backUp()() },
	"a restore of an older backup": func(m *machine, learn func()) { restore := m.backUp(); learn(); restore() },
	"a new machine":                func(m *machine, learn func()) { learn(); m.restoreOnNewMachine() },
	"an empty folder":              func(m *machine, learn func()) { learn(); check(m, os.RemoveAll(m.Dir)) },
}

func TestFeedsOutliveTheirFolder(t *testing.T) {
	for name, lose := range folderLosses {
		t.Run(name, func(t *testing.T) {
			m := newMachine(t)
			m.callFeeds(http.MethodPut, "gone?log=true")
			lose(m, func() {
				m.callFeeds(http.MethodPut, "nginx?log=true")
				m.callFeeds(http.MethodDelete, "gone")
			})
			m.wantLogs("nginx")
		})
	}
}

func TestDamageHidesNoFeed(t *testing.T) {
	m := newMachine(t)
	m.callFeeds(http.MethodPut, "nginx?log=true&caught_up=true")
	m.damage(feedsFile, "nginx", "\xeeginx")
	m.damage(heardFile, `"Passed":1`, `"Passed":3`)
	m.wantLogs("nginx")
	if passed := m.send().feeds.byID[feedID{name: "nginx"}].passed; passed != 0 {
		t.Errorf("it believes that the log is shipped up to %d", passed)
	}
}

func TestAnEarlierReleasesListOfFeeds(t *testing.T) {
	for list, logs := range map[string][]string{"": nil, "nginx" + ofLog + "\n": {"nginx"}, "\xeeginx" + ofLog + "\n": {"nginx"}} {
		t.Run("", func(t *testing.T) {
			m := newMachine(t)
			m.send("nginx.abcdefgh", "nginx").stop()
			check(t, os.WriteFile(filepath.Join(m.Dir, feedsFile), []byte(list), 0o600))
			m.wantLogs(logs...)
			m.restoreOnNewMachine()
			m.wantLogs(logs...)
		})
	}
}

func TestABackupWithNoListOfFeedsExpectsItsShippers(t *testing.T) {
	m := newMachine(t)
	m.send("nginx.abcdefgh", "nginx").stop()
	m.wantLogs()
	m.backUp()()
	m.wantLogs("nginx")
}

const someSettings = `{"version":7,"drop_params":["token"]}`

func (m *machine) hearSettings() {
	b := m.send()
	defer b.stop()
	b.settings.hear([]byte(someSettings))
}

func (m *machine) wantSettings() {
	m.Helper()
	b := m.send()
	defer b.stop()
	if got := b.settings.current().DropParams; !slices.Equal(got, []string{"token"}) {
		m.Errorf("it drops %q", got)
	}
}

func TestSettingsOutliveTheirFolder(t *testing.T) {
	for name, lose := range folderLosses {
		t.Run(name, func(t *testing.T) {
			m := newMachine(t)
			lose(m, m.hearSettings)
			m.wantSettings()
		})
	}
}

func TestDamagedSettingsAreNotBelieved(t *testing.T) {
	m := newMachine(t)
	// An earlier release has left only the file.
	check(t, os.WriteFile(filepath.Join(m.Dir, settingsFile), []byte(someSettings), 0o600))
	m.damage(settingsFile, "token", "uoken")
	m.hearSettings()
	m.wantSettings()
	m.damage(settingsFile, "token", "uoken")
	m.wantSettings()
}

func TestAnyProducerButAFinishedImportMayHaveLostLines(t *testing.T) {
	got := logsOf([]string{"own", "nginx.abcdefgh", "import-0123456789ab", "~coordinator"})
	if want := []string{"own", "nginx"}; !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
}

func TestABranchWithNoCoordinatorDialsNoneOfItsBackups(t *testing.T) {
	m := newMachine(t)
	b := m.send()
	b.settings.hear([]byte(`{"version":7,"coordinators":["127.0.0.1:1"]}`))
	b.stop()
	m.restoreOnNewMachine()
	if got := m.send().settings.coordinators(); len(got) > 0 {
		t.Errorf("it dials %q", got)
	}
}

func TestLosingTheTimesOfFeedsDropsNoNamesake(t *testing.T) {
	m := newMachine(t)
	m.callFeeds(http.MethodPut, "nginx?log=true&caught_up=true&sender=a")
	m.callFeeds(http.MethodPut, "nginx?log=true&caught_up=true&sender=b")
	check(t, os.Remove(filepath.Join(m.Dir, heardFile)))
	b := m.send()
	for _, caughtUp := range []string{"false", "true"} {
		want(t, call(m, b.Node, http.MethodPut, "/v1/feeds/nginx?log=true&sender=b&caught_up="+caughtUp, "", nil), "200", "")
	}
	b.stop()
	m.wantLogs("nginx", "nginx")
}

func TestANewMachinesFirstFeedsHideNoneOfItsBackups(t *testing.T) {
	m := newMachine(t)
	m.callFeeds(http.MethodPut, "nginx?log=true&sender=dead")
	m.callFeeds(http.MethodPut, "squid?log=true&sender=dead")
	restore := m.backUp()
	m.die()
	m.callFeeds(http.MethodPut, "nginx?log=true&sender=new")
	for range 2 { // so that its list is the later, even within one second
		m.callFeeds(http.MethodPut, "job")
		m.callFeeds(http.MethodDelete, "job")
	}
	restore()
	m.wantLogs("nginx", "squid")
	restore = m.backUp()
	m.callFeeds(http.MethodDelete, "squid")
	restore()
	m.wantLogs("nginx")
}

func TestANewMachinesFirstFeedsHideNoShipperOfABackupWithNoList(t *testing.T) {
	m := newMachine(t)
	m.send("squid.abcdefgh", "squid").stop()
	restore := m.backUp()
	m.die()
	m.callFeeds(http.MethodPut, "nginx?log=true&sender=new")
	restore()
	m.wantLogs("nginx", "squid")
}

// die loses the folder and the note.
func (m *machine) die() {
	notes, err := filepath.Glob(m.ProgressFile + "*")
	check(m, err)
	for _, path := range append(notes, m.Dir) {
		check(m, os.RemoveAll(path))
	}
}
