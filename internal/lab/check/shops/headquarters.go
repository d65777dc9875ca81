package shops

// What a run asks of the coordinators, and does to them.

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/fernway/treetop/client"
)

func (r *run) anyCoordinator(rng *rand.Rand) int { return rng.IntN(len(r.fleet.Coordinators)) }

// ask puts a question, and records what came of it.
func (r *run) ask(coordinator int, target string) *Reply {
	return r.put(&Reply{Coordinator: coordinator, Target: target})
}

func (r *run) put(x *Reply) *Reply {
	token := r.fleet.Access.PersonalToken()
	if x.MayNotSeeClients {
		token = r.fleet.Access.ReaderToken()
	}
	x.Sent = now()
	x.Status, x.Body = r.call(http.MethodGet, r.fleet.CoordinatorURLs[x.Coordinator], x.Target, "", "Authorization", "Bearer "+token)
	x.Received = now()
	if r.ctx.Err() == nil {
		r.write(func(record *Record) { record.Replies = append(record.Replies, x) })
	}
	return x
}

// askFor is ask for a script that needs the answer.
func (r *run) askFor(answer any, coordinator int, target string) error {
	x := r.ask(coordinator, target)
	return cmp.Or(failure(x.Status, x.Body), json.Unmarshal([]byte(x.Body), answer))
}

// askAll asks each coordinator until it answers.
func (r *run) askAll(target string) {
	for c := range r.fleet.Coordinators {
		r.await("an answer to "+target, func() error {
			x := r.ask(c, target)
			return failure(x.Status, x.Body)
		})
	}
}

// askByCommand puts a question about a period as a person does, and records the CSV that is printed.
func (r *run) askByCommand(coordinator int, p period) {
	x := &Reply{Coordinator: coordinator, Target: "/v1/top?by=requests&since=" + inQuery(p.since) + "&until=" + inQuery(p.until), Printed: true, Sent: now()}
	cmd := exec.CommandContext(r.ctx, r.fleet.Binary, "top", "--server", r.fleet.CoordinatorURLs[coordinator], "--token", r.fleet.Access.ReaderToken(),
		"--by", "requests", "--since", x.query().Get("since"), "--until", x.query().Get("until"), "--output", "csv")
	out, _ := cmd.Output()
	x.Body, x.Received = string(out), now()
	const incomplete = 3
	if code := cmd.ProcessState.ExitCode(); code == 0 || code == incomplete {
		x.Status = http.StatusOK
	}
	r.write(func(record *Record) { record.Replies = append(record.Replies, x) })
}

// read gets what a script needs to know, and the judge does not.
func (r *run) read(into any, coordinator int, target string) error {
	status, reply := r.call(http.MethodGet, r.fleet.CoordinatorURLs[coordinator], target, "", "Authorization", "Bearer "+r.fleet.Access.Token)
	if text, wanted := into.(*string); wanted {
		*text = reply
		return failure(status, reply)
	}
	return cmp.Or(failure(status, reply), json.Unmarshal([]byte(reply), into))
}

// administer offers a change to each coordinator, until one makes it.
func (r *run) administer(method, target, contentType, body string) (err error) {
	for _, server := range r.fleet.CoordinatorURLs {
		err = failure(r.call(method, server, target, body, "Authorization", "Bearer "+r.fleet.Access.Token, "Content-Type", contentType))
		if err == nil {
			break
		}
	}
	return err
}

// changeSetting gives one as a field of JSON, and returns once it is in force at every shop.
func (r *run) changeSetting(field string, inForce func(client.Settings) bool) {
	var settings client.Settings
	r.await("new settings", func() error {
		settings = client.Settings{}
		if err := r.read(&settings, 0, "/v1/settings"); err != nil || inForce(settings) {
			return err
		}
		body := fmt.Sprintf(`{"version":%d,%s}`, settings.Version, field)
		return cmp.Or(r.administer(http.MethodPut, "/v1/settings", "application/json", body), errors.New("they have just been sent"))
	})
	for _, s := range r.shops {
		r.await(s.Name+" to hear of the settings", func() error {
			var has client.Namesakes
			status, reply := r.call(http.MethodGet, s.URL, "/v1/shippers/log", "")
			if json.Unmarshal([]byte(reply), &has) != nil || has.SettingsVersion != settings.Version {
				return fmt.Errorf("%d %s", status, reply)
			}
			// Until they are on its disk, a crash takes the shop back to the old ones.
			if saved, _ := os.ReadFile(filepath.Join(s.Dir, "fleet-settings")); settings.Version > 0 && !strings.Contains(string(saved), fmt.Sprint(settings.Version)) {
				return errors.New("it has not saved them")
			}
			return nil
		})
	}
}

// editRoster changes each line of the roster. A line that becomes empty goes.
func (r *run) editRoster(a *Act, edit func(line string) string) {
	r.act(a, func() {
		r.await("a new roster", func() error {
			var old, edited string
			if err := r.read(&old, 0, "/v1/roster"); err != nil {
				return err
			}
			for line := range strings.Lines(old) {
				edited += edit(line)
			}
			return r.administer(http.MethodPut, "/v1/roster?overwrite=true&remove=true", "text/csv", edited)
		})
	})
}

// editLine changes the shop's own line of the roster.
func (s *shop) editLine(a *Act, edit func(line string) string) {
	a.Shop = s.Name
	s.editRoster(a, func(line string) string {
		if strings.HasPrefix(line, s.Name+",") {
			return edit(line)
		}
		return line
	})
}

func (s *shop) close(since time.Time) {
	body, _ := json.Marshal(client.ClosureChange{Branches: []string{s.Name}, Closure: client.Closure{Since: since}}) // a time of ours cannot fail
	s.act(&Act{Action: closing, Shop: s.Name}, func() {
		s.await(s.Name+" to be closed", func() error { return s.administer(http.MethodPost, "/v1/closures", "application/json", string(body)) })
	})
}

// active returns the coordinator to which the other forwards its questions, once both agree on that.
func (r *run) active() (active int) {
	if len(r.fleet.Coordinators) == 1 {
		return 0
	}
	r.await("one coordinator to be active, and the other its standby", func() error {
		var roles []client.Role
		for c := range r.fleet.Coordinators {
			var list client.Coordinators
			if err := r.read(&list, c, "/v1/coordinators"); err != nil {
				return err
			}
			if !slices.ContainsFunc(list.Coordinators, func(c client.Coordinator) bool { return c.Role == client.RoleActive }) {
				r.ask(c, "/v1/top?by=requests") // the first to be asked becomes the active one
				return errors.New("none is active")
			}
			for _, one := range list.Coordinators {
				if one.Self {
					roles = append(roles, one.Role)
				}
			}
		}
		if !slices.Contains(roles, client.RoleActive) || !slices.Contains(roles, client.RoleStandby) {
			return fmt.Errorf("they are %v", roles)
		}
		active = slices.Index(roles, client.RoleActive)
		return nil
	})
	return active
}

// takeOver kills or stops the active coordinator, and starts it again. If there is another, it may have lost its disk meanwhile.
func (r *run) takeOver(rng *rand.Rand) {
	c := r.active()
	r.measure(c)
	if process := r.fleet.Coordinators[c].Process; rng.IntN(2) == 0 {
		r.stopGently(&Act{Coordinator: c}, process)
	} else {
		r.act(&Act{Action: kill, Coordinator: c}, process.Kill)
	}
	if rng.IntN(3) == 0 && len(r.fleet.Coordinators) > 1 {
		r.act(&Act{Action: loseDisk, Coordinator: c}, func() { r.must(r.fleet.Coordinators[c].Wipe()) })
	}
	r.sleep(time.Duration(rng.IntN(4000)) * time.Millisecond)
	r.startAgain(r.fleet.Coordinators[c].Process)
}

func (r *run) measure(coordinator int) {
	peak := Peak{fmt.Sprint("coordinator ", coordinator), true, r.fleet.Coordinators[coordinator].Usage().PeakRSS}
	r.write(func(record *Record) { record.Peaks = append(record.Peaks, peak) })
}
