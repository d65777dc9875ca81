package link

import (
	"context"

	"github.com/fernway/treetop/internal/sys/crew"
)

// followLearned maintains a connection to each address that config.Learned has, until ctx ends.
func (d *dialer) followLearned(ctx context.Context) {
	var dialling crew.Crew[string]
	defer dialling.Wait()
	for ctx.Err() == nil {
		dialling.Keep(ctx, d.config.Learned(), d.maintain)
		select {
		case <-d.config.LearnedChanged:
		case <-ctx.Done():
		}
	}
}
