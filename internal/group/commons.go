package group

const (
	ownShare = 32 // of the most that a user may have, this part is always its own
	peers    = 16 // and so is this many times what the others have on average
)

// commons shares out something of which any one user may have much, but not many at once. Beyond its own, a user may
// have as much as is left of a pool. So one alone gets half the pool, and each of many gets less.
type commons struct {
	most, own     int // for one user; the pool is twice the most
	total, pooled int
}

func newCommons(most int) commons { return commons{most: most, own: most / ownShare} }

// room returns how much more a user may have.
func (c *commons) room(has, users int) int {
	ordinary := max(c.own, peers*(c.total-has)/max(users-1, 1))
	left := 2*c.most - c.pooled + max(has-c.own, 0) // by the others
	return min(max(ordinary, c.own+left/2), c.most) - has
}

func (c *commons) allows(has, more, users int) bool {
	return has+more <= c.own || more <= c.room(has, users)
}

func (c *commons) add(has *int, more int) {
	c.total, c.pooled = c.total+more, c.pooled+max(*has+more-c.own, 0)-max(*has-c.own, 0)
	*has += more
}
