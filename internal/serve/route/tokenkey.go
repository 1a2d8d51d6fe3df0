package route

import (
	"context"
	"slices"
)

// checkTokenKey refuses those of some items that name a user's label, unless this server knows that the request's
// token key is still trusted. It returns the items that may be answered, and does not change own.
func (x *request) checkTokenKey(ctx context.Context, own []int) []int {
	namesUser := func(i int) bool { return x.items[i].NeedsHolder() }
	if !slices.ContainsFunc(own, namesUser) {
		return own
	}
	err := x.Follower.Leases.CheckTokenKey(ctx, x.question.TokenKey)
	if err == nil {
		return own
	}
	var public []int
	for _, i := range own {
		if namesUser(i) {
			x.items[i].err = err
		} else {
			public = append(public, i)
		}
	}
	return public
}
