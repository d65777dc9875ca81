package console

import (
	"cmp"
	"encoding/csv"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/lab/launch"
	"github.com/fernway/treetop/internal/lab/launch/launchtest"
)

// Two shops have missed one key so many times. Whatever befalls the second, the fleet's count is their sum.
const firstMisses, secondMisses, trueMisses = 500, 300, 800

// A reading is what one output gives for the fleet's misses, and whether it says that this may not be all. It is empty if it gives none.
type reading struct {
	text   string
	marked bool
}

// A troubled fleet is asked for the same count in every way.
type troubled struct {
	*testing.T
	*launch.Fleet
	api *client.Client
}

func (f troubled) run(args ...string) string {
	out, _ := exec.Command(f.Binary, append(args, "--server", f.CoordinatorURLs[0])...).Output()
	return string(out)
}

func (f troubled) send(shop, misses int) {
	post(f.T, f.Branches[shop].URL, fmt.Sprintf("key\trequests\tmisses\n/a\t1000\t%d\n", misses))
}

// loseALine gives the second shop one miss from a log, and another in a line that cannot be read.
func (f troubled) loseALine() {
	line := fmt.Sprintf(`192.0.2.1 - - [%s] "GET /a HTTP/1.1" 200 9 "-" "-" cache=MISS`, time.Now().Add(-time.Minute).Format("02/Jan/2006:15:04:05 -0700"))
	log := filepath.Join(f.TempDir(), "access.log")
	if err := os.WriteFile(log, []byte(line+"\n"+line[:50]+"\n"), 0o600); err != nil {
		f.Fatal(err)
	}
	if out, _ := exec.Command(f.Binary, "import", "--server", f.Branches[1].URL, log).CombinedOutput(); !strings.Contains(string(out), "the branch has gaps") {
		f.Fatalf("the import says: %s", out)
	}
	f.send(1, secondMisses-2)
}

func TestANumberWithoutAMarkIsTheTruthInEveryOutput(t *testing.T) {
	t.Parallel()
	for caveat, befall := range map[string]func(troubled){
		"none": func(f troubled) { f.send(1, secondMisses) },
		"a batch leaves the counter out": func(f troubled) {
			f.send(1, secondMisses-7)
			post(f.T, f.Branches[1].URL, "key\trequests\n/a\t7\n")
		},
		"a log has a gap": troubled.loseALine,
		"a gap is written off": func(f troubled) {
			f.loseALine()
			f.await(func() bool { return strings.Contains(f.run("top"), "gap") })
			if _, err := f.api.AcceptGaps(f.Context(), "b0001", "a test"); err != nil {
				f.Fatal(err)
			}
		},
		"a batch lacks some keys": func(f troubled) {
			request, _ := http.NewRequest("POST", f.Branches[1].URL+"/v1/updates", strings.NewReader(fmt.Sprintf("key\trequests\tmisses\n/a\t9\t%d\n", secondMisses-7)))
			request.Header = http.Header{"Content-Type": {"text/tab-separated-values"}, "Treetop-Lacks-Keys": {"true"}}
			if reply, err := http.DefaultClient.Do(request); err != nil || reply.Body.Close() != nil || reply.StatusCode != http.StatusOK {
				f.Fatal(reply, err)
			}
		},
		"a shop is away": func(f troubled) {
			f.send(1, secondMisses-7)
			f.run("top", "--by", "requests", "--also", "misses") // which leaves a snapshot to bound it by
			f.send(1, 7)
			f.Branches[1].Kill()
		},
	} {
		t.Run(caveat, func(t *testing.T) {
			t.Parallel()
			standing := filepath.Join(t.TempDir(), "standing")
			if err := os.WriteFile(standing, []byte("keys by=requests&also=misses&k=1\nshops traffic?group=region\n"), 0o600); err != nil {
				t.Fatal(err)
			}
			fleet := launchtest.Start(t, launch.Spec{Branches: 2, Regions: []string{"north", "north"}, Links: launch.NoLinks,
				CoordinatorArgs: []string{"--standing", standing, "--standing-every", "1s"}})
			api, err := client.New(client.Config{Servers: fleet.CoordinatorURLs})
			if err != nil {
				t.Fatal(err)
			}
			defer api.Close()
			f := troubled{t, fleet, api}
			f.send(0, firstMisses)
			befall(f)
			readings := map[string]reading{}
			for _, read := range []func(map[string]reading){f.readTables, f.readCSV, f.readJSON, f.readClient, f.readConsole, f.readSeries} {
				read(readings)
			}
			for output, r := range readings {
				n, _ := strconv.Atoi(r.text)
				// A report is of a month that began before the shops did.
				mayMark := caveat != "none" || strings.Contains(output, "report")
				if r.text != "" && !r.marked && n != trueMisses || n > trueMisses || !mayMark && (r.marked || n != trueMisses) {
					t.Errorf("%s gives %+v for %d", output, r, trueMisses)
				}
			}
			t.Log(readings)
		})
	}
}

func (f troubled) await(condition func() bool) {
	f.Helper()
	for deadline := time.Now().Add(patience); !condition(); time.Sleep(100 * time.Millisecond) {
		if time.Now().After(deadline) {
			f.Fatal("the fleet has not got there")
		}
	}
}

// questions has each command that gives the count, and what only the row with the count has in its table.
func questions() map[string]string {
	report := "report --by misses --month " + time.Now().UTC().Format("2006-01")
	return map[string]string{
		"top --by requests --also misses": "/a", "traffic --group region": "north (", "history --period month --points 1 --by misses": "█", report: "all (",
	}
}

// written reads a figure as people see it.
func written(cell string) reading {
	text := strings.TrimLeft(cell, "≥≈ ")
	if text == "unknown" {
		return reading{}
	}
	return reading{text, text != cell}
}

var betweenCells = regexp.MustCompile(`\s{2,}`)

// cellOf returns a table's misses in the first row that has some text.
func (f troubled) cellOf(table, text string) reading {
	column := -1
	for line := range strings.Lines(table) {
		cells := betweenCells.Split(strings.TrimSpace(line), -1)
		if i := slices.Index(cells, "MISSES"); i >= 0 {
			column = i
		} else if column >= 0 && strings.Contains(line, text) {
			return written(cells[column])
		}
	}
	f.Fatalf("no row has %q in\n%s", text, table)
	return reading{}
}

func (f troubled) readTables(readings map[string]reading) {
	for command, row := range questions() {
		table := f.run(strings.Fields(command)...)
		readings["the table of "+command] = f.cellOf(table, row)
		if strings.HasPrefix(command, "report") {
			readings["the objects of "+command] = f.cellOf(table, "/a")
		}
	}
	readings["the table of item"] = f.cellOf(f.run("item", "/a"), "north (")
}

// A row of CSV is marked by its other cells. One with an upper bound that equals the lower claims to be the total, unless it is incomplete.
func (f troubled) readCSV(readings map[string]reading) {
	for command := range questions() {
		rows, err := csv.NewReader(strings.NewReader(f.run(strings.Fields(command + " -o csv")...))).ReadAll()
		if err != nil || len(rows) < 2 {
			f.Fatal(command, rows, err)
		}
		for i, cells := range rows[1:] {
			row := map[string]string{}
			for j, name := range rows[0] {
				row[name] = cells[j]
			}
			if i > 0 && row["row"] != "object" {
				continue
			}
			marked := row["status"] == "incomplete" || strings.Contains(row["partly_counted"], "misses") || row["written_off"] != "" || row["row"] != "" && row["late_start"] != "0"
			if lower, isBounded := row["misses_lower"]; isBounded {
				marked = row["status"] == "incomplete" || row["misses_upper"] != lower
			}
			readings[fmt.Sprint("row ", i+1, " of the CSV of ", command)] = reading{cmp.Or(row["misses"], row["misses_lower"]), marked}
		}
	}
}

// JSON is marked by its status and its notes.
func (f troubled) readJSON(readings map[string]reading) {
	var a struct {
		Status        string
		Lower         map[string]string
		PartlyCounted map[string]any `json:"partly_counted"`
		WrittenOff    []any          `json:"written_off"`
	}
	if err := json.Unmarshal([]byte(f.run("item", "/a", "-o", "json")), &a); err != nil {
		f.Fatal(err)
	}
	readings["JSON"] = reading{a.Lower["misses"], a.Status != "exact" || a.PartlyCounted["misses"] != nil || len(a.WrittenOff) > 0}
}

func (f troubled) readClient(readings map[string]reading) {
	top, noTop := f.api.Top(f.Context(), client.Question{By: "requests", Also: []string{"misses"}})
	traffic, noTraffic := f.api.Traffic(f.Context(), client.TrafficQuestion{})
	report, noReport := f.api.Report(f.Context(), client.ReportQuestion{By: "misses", Month: time.Now().UTC().Format("2006-01")})
	if err := cmp.Or(noTop, noTraffic, noReport); err != nil {
		f.Fatal(err)
	}
	for name, figure := range map[string]client.Figure[client.Count]{
		"top": top.Figure("misses", top.Items[0].Also["misses"]), "traffic": traffic.Figure(traffic.Total, "misses"),
		"report": report.Figure(report.Total, "misses"), "report's object": report.ObjectFigure(report.Top.Objects[0]),
	} {
		readings["the client's "+name] = reading{fmt.Sprint(figure.Value()), figure.Kind() != client.ExactFigure}
	}
}

func (f troubled) readConsole(readings map[string]reading) {
	b := openTab(f.T)
	const tally = `[...document.querySelectorAll(%q)].find((card) => card.firstChild.textContent === "Misses")?.lastChild.textContent.replace("…", "")`
	const cell = `document.querySelector('%s td[data-title="Misses"]')?.textContent`
	for page, scripts := range map[string][]string{
		"?period=all": {fmt.Sprintf(tally, "#summary .card"), fmt.Sprintf(cell, "#panels")},
		"?view=top&by=requests&also=misses&key=/a":                 {fmt.Sprintf(cell, "#ranking"), fmt.Sprintf(tally, "#item-body .card")},
		"?view=report&month=" + time.Now().UTC().Format("2006-01"): {fmt.Sprintf(tally, "#report .tallies .card")},
	} {
		// The overview would first show an answer from before the trouble.
		b.prepare(`window.fetch = ((real) => (url, options) => real(url.replace(/max_age=\w+/, ""), options))(fetch)`)
		b.open(f.CoordinatorURLs[0] + page)
		for i, script := range scripts {
			b.await("Boolean("+script+")", "true")
			readings[fmt.Sprint("figure ", i+1, " of the console's ", page)] = written(b.eval(script))
		}
	}
}

// A series is marked by those beside it.
func (f troubled) readSeries(readings map[string]reading) {
	var page []byte
	value := func(pattern string) string {
		if found := regexp.MustCompile(`(?m)^treetop_` + pattern + `.*\} (\S+)$`).FindSubmatch(page); found != nil {
			return string(found[1])
		}
		return ""
	}
	began := time.Now()
	f.await(func() bool {
		page = nil
		waited := time.Since(began).Seconds()
		for _, path := range []string{"/metrics/standing", "/metrics/branches"} {
			reply, err := http.Get(f.CoordinatorURLs[0] + path)
			if err != nil {
				f.Fatal(err)
			}
			body, _ := io.ReadAll(reply.Body)
			page = append(page, body...)
			reply.Body.Close()
		}
		return !slices.ContainsFunc([]string{"keys", "shops"}, func(question string) bool {
			age, err := strconv.ParseFloat(value(`standing_age_seconds\{question="`+question), 64)
			return err != nil || age >= waited
		}) && value("traffic_missing_branches") != ""
	})
	lower := value(`standing_lower\{counter="misses"`)
	readings["the series of top"] = reading{lower, value(`standing_upper\{counter="misses"`) != lower || value(`standing_exact\{question="keys`) == "0"}
	readings["the series of traffic"] = reading{value(`traffic_sum\{.*counter="misses"`), value("traffic_missing_branches") != "0" || value("traffic_written_off_branches") != ""}
}

func TestAHistorySaysHowManyPeriodsItLeavesOut(t *testing.T) {
	t.Parallel()
	retention := []string{"--retention", "48h"}
	f := troubled{T: t, Fleet: launchtest.Start(t, launch.Spec{Branches: 1, Links: launch.NoLinks, BranchArgs: retention, CoordinatorArgs: retention})}
	f.send(0, 1)
	if table := strings.Join(strings.Fields(f.run("history", "--period", "month", "--points", "13")), " "); !regexp.MustCompile(`leaves out 1[12] months that the fleet does not keep`).MatchString(table) {
		t.Error(table)
	}
	b := openTab(t)
	b.open(f.CoordinatorURLs[0])
	b.click(`#panels .over-time button[value="month"]`)
	b.see("#panels .over-time", "periods that the fleet does not keep")
}
