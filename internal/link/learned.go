package link

import (
	"context"
	"slices"
)

// followLearned maintains a connection to each address that config.Learned has, until ctx ends.
func (d *dialer) followLearned(ctx context.Context) {
	hangUps := map[string]context.CancelFunc{}
	for ctx.Err() == nil {
		wanted := d.config.Learned()
		for addr, hangUp := range hangUps {
			if !slices.Contains(wanted, addr) {
				hangUp()
				delete(hangUps, addr)
			}
		}
		for _, addr := range wanted {
			if hangUps[addr] == nil {
				dialling, hangUp := context.WithCancel(ctx)
				hangUps[addr] = hangUp
				d.running.Go(func() { d.maintain(dialling, addr) })
			}
		}
		select {
		case <-d.config.LearnedChanged:
		case <-ctx.Done():
		}
	}
}
