package shops

// In a run of Memory, a scanner leaves one shop with many long paths, and a crowd asks about those. Another crowd asks for
// reports and histories, which cost a coordinator the more the larger its fleet is. The other kinds measure memory too.

import (
	"fmt"
	"net/http"
	"strings"
	"time"
)

func (r *run) memory() {
	rng, began, today := r.random("memory"), now(), r.today()
	atOnce(r.shops, func(s *shop) {
		for days := 100; days > 0; days -= 1 + s.rng.IntN(12) {
			s.send("log", s.traffic(today.Add(r.day()/2-time.Duration(days)*r.day())))
		}
	})
	for back := 1; back <= 2; back++ {
		r.awaitStored(r.month(began, back), "&where=name="+r.shops[0].Name)
	}
	var crowd []string
	for i := range 200 {
		crowd = append(crowd, "/v1/report?compare=1mo&where=name="+r.shops[i%len(r.shops)].Name, "/v1/history?period=day&points=35&snapshots=false")
	}
	atOnce(crowd, func(target string) { r.ask(0, target) })

	scanned := oneOf(rng, r.shops...)
	scanned.scan()
	scanned.measure() // so that the record tells the batches from the questions
	defer r.meanwhile(20*time.Millisecond, func() { scanned.send("live", scanned.traffic(time.Time{})) })()
	atOnce(rng.Perm(16), func(i int) {
		r.sleep(time.Duration(i) * 50 * time.Millisecond)
		r.askAll(fmt.Sprintf("/v1/top?of=status&by=errors_4xx&k=10&wait=1m&where=name=%s&last=%ds", scanned.Name, 60+5*i))
	})
}

// scan sends the 404s of 120 MB of paths. They share their starts, and so fit the room of their key space.
func (s *shop) scan() {
	directory := "404/shop.example/" + strings.Repeat("a", 2000)
	for batch := range 60 {
		body := []byte("of\tkey\terrors_4xx\n")
		for i := range 1000 {
			body = fmt.Appendf(body, "status\t%s/%d.php\t%d\n", directory, batch*1000+i, 1+batch*1000+i)
		}
		s.await(s.Name+" to take a batch", func() error {
			return failure(s.call(http.MethodPost, s.URL, fmt.Sprint("/v1/updates?producer=scanner&batch=", batch+1), string(body), "Content-Type", "text/tab-separated-values"))
		})
	}
}
