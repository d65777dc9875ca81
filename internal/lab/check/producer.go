package check

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"time"
)

// rest is the longest that a producer waits between two batches.
const rest = 400 * time.Millisecond

// longestRush keeps each loss from making the next replay much longer.
const longestRush = 300

func producerName(p int) string { return fmt.Sprint("check-", p) }

// A producer sends one stream of batches to one life of a branch.
type producer struct {
	*site
	index int
	rng   *rand.Rand
	posts []Post
}

func (s *site) startProducers(ctx context.Context) {
	life := s.life
	// After a loss one producer stays silent for a while and another rushes, so
	// that new batches carry seq past its old mark while old ones are still lacking.
	lost := s.acked[0].Load() - min(s.acked[0].Load(), life.Base[0])
	s.replaying.Store(named)
	for index := range producers {
		if index == greeter || index == anonymous && !takesAnonymous(s.Index) {
			continue
		}
		p := &producer{site: s, index: index, rng: s.random("producer", s.lifeIndex*producers+index)}
		s.producing.Go(func() {
			switch {
			case index == anonymous:
				p.sendAnonymously(ctx)
			case index == 0 && lost > 0:
				s.awaitReplay(ctx, 1)
				sleep(ctx, upTo(p.rng, 5*time.Second))
				p.send(ctx, 0)
			case index == 1 && lost <= longestRush:
				p.send(ctx, lost)
			default:
				p.send(ctx, 0)
			}
			s.write(func(*Record) { life.Posts = append(life.Posts, p.posts...) })
		})
	}
}

// awaitReplay reports whether all but so many producers caught up within patience.
func (s *site) awaitReplay(ctx context.Context, but int32) bool {
	for deadline := time.Now().Add(patience); s.replaying.Load() > but; {
		if !sleep(ctx, 20*time.Millisecond) || time.Now().After(deadline) {
			return false
		}
	}
	return true
}

// send numbers its batches on from the last that was ever acknowledged, goes back
// when told of a gap, and makes the mistakes that a real client may make. It
// rests between new batches, but not between the first rush of them.
func (p *producer) send(ctx context.Context, rush uint64) {
	highest := &p.acked[p.index]
	first, skip := highest.Load()+1, uint64(0)
	for next, caughtUp := first, false; ctx.Err() == nil; {
		post := p.attempt(ctx, Post{Producer: p.index, Number: next, Newest: next > highest.Load()})
		switch {
		case post.Status == http.StatusConflict && post.Expected > 0 && post.Expected < next:
			next = post.Expected
			continue
		case post.Status != http.StatusOK:
			sleep(ctx, 20*time.Millisecond)
			continue
		}
		highest.Store(max(next, highest.Load()))
		next++
		if next <= first+rush {
			continue
		}
		if !caughtUp {
			caughtUp = true
			p.replaying.Add(-1)
		}
		switch p.rng.IntN(40) {
		case 0, 1:
			p.record(ctx, Post{Number: 1 + p.rng.Uint64N(next-1)})
		case 2:
			skip = 1 + p.rng.Uint64N(3)
		case 3:
			p.record(ctx, Post{Number: next - 1, Newest: true, Changed: true})
		}
		// A gap is a loss unless this process has applied one of the producer's batches, so a skip waits for that.
		if skip > 0 && !post.Duplicate {
			p.record(ctx, Post{Number: next + skip, Skips: true})
			skip = 0
		}
		p.rest(ctx)
	}
}

// attempt sends a batch: mostly just once, but at times twice at once, or once
// more after hanging up on the first try. It returns the most telling reply.
func (p *producer) attempt(ctx context.Context, batch Post) Post {
	switch p.rng.IntN(20) {
	case 0:
		hasty, cancel := context.WithTimeout(ctx, upTo(p.rng, 2*time.Millisecond))
		defer cancel()
		if post := p.record(hasty, batch); post.Status != 0 {
			return post
		}
	case 1:
		other := make(chan Post)
		go func() { other <- p.post(ctx, p.URL, batch) }()
		a, b := p.post(ctx, p.URL, batch), <-other
		if a.Duplicate {
			a, b = b, a // the record shows a batch before its duplicate
		}
		p.posts = append(p.posts, a, b)
		if a.Status == http.StatusOK {
			return a
		}
		return b
	}
	return p.record(ctx, batch)
}

func (p *producer) sendAnonymously(ctx context.Context) {
	for ctx.Err() == nil {
		// A batch with no reply may yet be applied, and a second in doubt would tell no more.
		if p.record(ctx, Post{}).Status == 0 {
			return
		}
		p.rest(ctx)
	}
}

func (p *producer) rest(ctx context.Context) {
	const nap = 100 * time.Millisecond
	for left := upTo(p.rng, rest); left > 0 && !p.hurry.Load() && sleep(ctx, min(left, nap)); {
		left -= nap
	}
}

func (p *producer) record(ctx context.Context, post Post) Post {
	post.Producer = p.index
	post = p.post(ctx, p.URL, post)
	p.posts = append(p.posts, post)
	return post
}

// post sends the batch that post names, and fills in what came of it.
func (s *site) post(ctx context.Context, url string, post Post) Post {
	url += "/v1/updates"
	if post.Producer != anonymous {
		url += fmt.Sprintf("?producer=%s&batch=%d", producerName(post.Producer), post.Number)
	}
	contentType, body := s.traffic.encode(s.Index, post.Producer, post.Number)
	if post.Changed {
		contentType, body = "text/tab-separated-values", "key\t"+counters[0]+"\n/changed\t1\n"
	}
	var headers []string
	if post.Newest {
		headers = []string{"Treetop-Numbering", "remembered"}
	}
	post.Sent = now()
	status, reply := s.call(ctx, http.MethodPost, url, contentType, body, headers...)
	post.Status, post.Received = status, now()
	var receipt struct {
		Epoch     string
		Seq       uint64
		Duplicate bool
		Expected  uint64 `json:"expected_batch"`
	}
	// A reply that cannot be read leaves these empty, which the judge will not let pass.
	_ = json.Unmarshal(reply, &receipt)
	post.Epoch, post.Seq, post.Duplicate, post.Expected = receipt.Epoch, receipt.Seq, receipt.Duplicate, receipt.Expected
	return post
}

// encode writes a batch with just the counters that it names. Every fourth is in JSON.
func (t *traffic) encode(branch, producer int, number uint64) (contentType, body string) {
	batch, names := t.batch(branch, producer, number), t.names(branch, producer, number)
	if number%4 == 3 {
		var updates []map[string]any
		for _, u := range batch {
			for _, of := range t.spacesInUse() {
				fields := map[string]any{"key": t.keys[u.key]}
				if of != "" {
					fields["of"] = of
				}
				for _, c := range names {
					fields[counters[c]] = t.valueIn(of, u, c)
				}
				updates = append(updates, fields)
			}
		}
		text, _ := json.Marshal(map[string]any{"updates": updates}) // strings and numbers cannot fail
		return "application/json", string(text)
	}
	text := []byte("key")
	for _, c := range names {
		text = fmt.Appendf(text, "\t%s", counters[c])
	}
	if t.spaces {
		text = append(text, "\tof"...)
	}
	for _, u := range batch {
		for _, of := range t.spacesInUse() {
			text = fmt.Appendf(text, "\n%s", t.keys[u.key])
			for _, c := range names {
				text = fmt.Appendf(text, "\t%d", t.valueIn(of, u, c))
			}
			if t.spaces {
				text = fmt.Appendf(text, "\t%s", of)
			}
		}
	}
	return "text/tab-separated-values", string(text) + "\n"
}
