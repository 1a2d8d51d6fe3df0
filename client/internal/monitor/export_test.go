package monitor

import "keyferry.example/keyferry/api"

// TakeSeal treats a reply as if it looked like a seal, as one proof of absence in millions does by chance.
func (r *Round) TakeSeal(reply *api.Reply) { r.takeSeal(reply) }
