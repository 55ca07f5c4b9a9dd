package groups

import "testing"

// guessAtAHiddenRow has a user ask whether a notice that only its owner may read has some value. It has 42.
func guessAtAHiddenRow(t *testing.T, guess int, tune ...func(*Config)) (d *device, query uint32) {
	n := newNodeOf(t, `{"notice": {"read": {"or": [["id", "=", 0], ["id", "=", {"auth": "sub"}]]}}}`, trackerTables(), tune...)
	n.insert("notice", 2, func(i int) []int { return []int{i, 42 * i} })
	d = n.connect(7)
	query = d.open(`{"from": "notice", "where": {"and": [["id", "in", [0, 1]], ["value", "=", {"param": "p"}]]}}`, guess)
	n.wait(0)
	return d, query
}

func TestACommonViewCostsTheSameWhateverAnUnreadableRowHas(t *testing.T) {
	right, _ := guessAtAHiddenRow(t, 42)
	wrong, _ := guessAtAHiddenRow(t, 43)
	cost := func(d *device) []int {
		d.expect("the query has a common view", d.group.queries.all[0].common != nil, true)
		return []int{d.reads, d.report().Bytes}
	}
	right.expect("reads, and bytes against the budget, of the right guess", cost(right), cost(wrong))
}
