package plan

import "github.com/fernway/treetop/internal/sys/prefetch"

// Expect asks the processor for what Accept will need for branch b.
func (r *rounds) Expect(b int) { prefetch.Of(&r.members[b]) }
