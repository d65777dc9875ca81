package mirror

import "time"

// ToOthers returns a route to each other coordinator that is worth waiting for, by its ID. It changes no role.
func (g *Group) ToOthers() map[string]Route {
	routes := map[string]Route{}
	g.locked(func(time.Time) {
		for id, p := range g.peers {
			if p.lease.Context != nil && p.lease.Err() == nil {
				routes[id] = Route{p.lease.Context, g, p}
			}
		}
	})
	return routes
}
