package shops

// In a run of Personal, clients come while the fleet keeps them for days, then for hours, and then not at all.
// All files and answers are searched for them meanwhile, and a token without the right tries to ask for them.

import (
	"bytes"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/fernway/treetop/client"
)

func clientKey(text string) string { return "198.51.100.7/" + text + ".example/" }

// visit sends a new client's request. Keys share their starts on disk, so only the end of its text is searched for.
func (s *shop) visit(at time.Time) {
	b := s.traffic(at)
	b.Client = fmt.Sprintf("%016x%016x", s.rng.Uint64(), s.rng.Uint64())
	s.send("log", b)
}

func ending(client string) string { return client[len(client)/2:] }

func (r *run) personal() {
	rng, hour := r.random("personal"), r.record.Hour
	// Beyond two days a shop keeps only its midnights, which must not hold up the end of a client.
	long := time.Duration(56+rng.IntN(40)) * hour
	r.keepPersonal(long)
	atOnce(r.shops, func(s *shop) {
		for at := now().Add(-long - r.day()); time.Since(at) > 0; at = at.Add(hour) {
			s.visit(at)
		}
	})
	// The second shop falls quiet, so that no batch prompts it to delete anything.
	stopVisits := r.meanwhile(hour/2, func() { r.shops[0].visit(now()) })
	defer stopVisits()
	r.overstep()
	r.watchClients()

	r.keepPersonal(time.Duration(2+rng.IntN(3)) * hour)
	quiet := r.shops[1]
	quiet.visit(now())
	quiet.switchOff()
	quiet.Link.Cut(true, true)
	r.startAgain(quiet.Process)
	r.watchClients()
	quiet.Link.Cut(false, false)

	r.keepPersonal(0)
	r.watchClients()
}

func (r *run) keepPersonal(d time.Duration) {
	r.act(&Act{Action: keepPersonal, Personal: d}, func() {
		r.changeSetting(fmt.Sprintf(`"personal_seconds":%.0f`, d.Seconds()), func(s client.Settings) bool { return s.PersonalSeconds == int64(d.Seconds()) })
	})
}

// watchClients looks for them until all that had expired at its start must be gone.
func (r *run) watchClients() {
	for end, last := time.Now().Add(deletionTime(r.record.Hour)+4*r.record.Hour), false; !last && r.sleep(r.record.Hour); {
		last = time.Now().After(end)
		r.searchFiles()
		for c := range r.fleet.Coordinators {
			r.ask(c, "/v1/top?of=client&by=requests&k=1000")
		}
	}
}

func (r *run) searchFiles() {
	search := &Search{Began: now(), Found: map[string]string{}}
	var batches []*Batch
	r.write(func(record *Record) { batches = record.Batches })
	r.must(filepath.WalkDir(r.fleet.Dir, func(path string, entry fs.DirEntry, err error) error {
		if entry != nil && entry.IsDir() && entry.Name() == "member" {
			return fs.SkipDir // etcd's files are 64 MB of mostly nothing
		} else if err != nil || !entry.Type().IsRegular() {
			return nil // a file may go at any time
		}
		text, _ := os.ReadFile(path)
		for _, b := range batches {
			if bytes.Contains(text, []byte(ending(b.Client))) {
				search.Found[b.Client] = path[len(r.fleet.Dir)+1:]
			}
		}
		return nil
	}))
	r.write(func(record *Record) { record.Searches = append(record.Searches, search) })
}

// overstep asks for clients without the right, in spellings that two readers of a query might take differently.
func (r *run) overstep() {
	r.active()
	r.askAll("/v1/top?of=client&by=requests")
	for _, route := range []string{"/v1/top?by=requests&", "/v1/item?key=x&", "/v1/traffic?", "/v1/history?points=1&"} {
		for _, of := range []string{"of=client", "of=agent", "of=client#", "of=client%23", "of=Client", "of=%63lient", "o%66=client", "of=client+", "of=&of=client", "of=client&of=", "tag=a;of=client"} {
			for c := range r.fleet.Coordinators {
				r.put(&Reply{Coordinator: c, Target: route + of, MayNotSeeClients: true})
			}
		}
	}
}
