package sched

import "time"

// agenda is a priority queue, for members that mostly come in the order of their keys.
//
// Those wait in a lane, where a member is touched only when it comes and when it goes. A heap would write to a dozen
// others each time, all far apart in memory. A lane also keeps members with equal keys in the order of their coming, so
// the patches of one view follow each other, and find its rows in the processor's cache. The rest wait in a heap.
//
// A member's place is positive in the heap, negative in a lane, and 0 while it is in neither.
type agenda[T any] struct {
	first member[T] // a copy of the one with the least key, if there is any
	count int
	heap  heap[T]
	lanes [2]lane[T]
}

// lane is some members in the order of their keys. One that has left from the middle leaves a gap, which has no place.
//
// Invariant: neither end of members[front:] is a gap.
type lane[T any] struct {
	members []member[T]
	front   int
	shifted uint32 // how many have been taken off the start of members, so that places need not change
}

// A member's number in its lane wraps around at laneNumbers.
const laneNumbers = 1 << 30

func (l *lane[T]) isEmpty() bool { return l.front == len(l.members) }

func (l *lane[T]) takes(key time.Duration) bool {
	return l.isEmpty() || l.members[len(l.members)-1].key <= key
}

// trim follows the making of a gap.
func (l *lane[T]) trim() {
	for !l.isEmpty() && l.members[l.front].place == nil {
		l.front++
	}
	for !l.isEmpty() && l.members[len(l.members)-1].place == nil {
		l.members = l.members[:len(l.members)-1]
	}
	if 2*l.front > len(l.members) {
		kept := copy(l.members, l.members[l.front:])
		clear(l.members[l.front:])
		l.members, l.front, l.shifted = l.members[:kept], 0, l.shifted+uint32(l.front)
	}
}

// find returns the member that has a place, and its lane if it is in one.
func (a *agenda[T]) find(place int32) (*member[T], *lane[T]) {
	if place > 0 {
		return &a.heap[place-1], nil
	}
	l := &a.lanes[^place&1]
	return &l.members[(uint32(^place>>1)-l.shifted)%laneNumbers], l
}

const noLane = -1

// set adds a member, or gives it another key. It takes the number of the lane to try, or noLane.
func (a *agenda[T]) set(place *int32, key time.Duration, value T, number int32) {
	if *place != 0 {
		if m, l := a.find(*place); m.key == key {
			return
		} else if l == nil && number == noLane {
			a.heap.set(place, key, value)
			a.first = a.least()
			return
		}
		a.remove(place)
	}
	if number != noLane && a.lanes[number].takes(key) {
		l := &a.lanes[number]
		*place = ^(int32((l.shifted+uint32(len(l.members)))%laneNumbers)<<1 | number)
		l.members = append(l.members, member[T]{key, place, value})
	} else {
		a.heap.set(place, key, value)
	}
	if a.count++; a.count == 1 || key < a.first.key {
		a.first = member[T]{key, place, value}
	}
}

// remove takes a member out, if it is in.
func (a *agenda[T]) remove(place *int32) {
	if *place == 0 {
		return
	}
	if m, l := a.find(*place); l == nil {
		a.heap.remove(place)
	} else {
		*m, *place = member[T]{}, 0
		l.trim()
	}
	if a.count--; a.first.place == place {
		a.first = a.least()
	}
}

func (a *agenda[T]) least() (least member[T]) {
	if len(a.heap) > 0 {
		least = a.heap[0]
	}
	for i := range a.lanes {
		if l := &a.lanes[i]; !l.isEmpty() && (least.place == nil || l.members[l.front].key < least.key) {
			least = l.members[l.front]
		}
	}
	return least
}

// soon returns, for each of the next four turns, the members that may then be first. Some may be gaps. It leaves out a
// short heap, whose members came a moment ago.
func (a *agenda[T]) soon() (turns [4][]member[T]) {
	if a.count == 0 {
		return turns
	}
	_, l := a.find(*a.first.place)
	for i := range turns {
		if l != nil && l.front+i < len(l.members) {
			turns[i] = l.members[l.front+i:][:1]
		} else if l == nil && len(a.heap) >= 1<<len(turns)-1 { // a member comes at most one level up in each turn
			turns[i] = a.heap[1<<i-1:][:1<<i]
		}
	}
	return turns
}

// Alarms is a set of values that each fall due at some time. The zero value is empty.
type Alarms[T any] struct{ agenda agenda[T] }

// Alarm is one value's place among Alarms. The zero Alarm is not set.
type Alarm struct{ place int32 }

// Set makes an alarm ring at a time, unless it is set to ring sooner.
func (a *Alarms[T]) Set(alarm *Alarm, at time.Duration, value T) {
	if alarm.place != 0 {
		if m, _ := a.agenda.find(alarm.place); m.key <= at {
			return
		}
	}
	a.agenda.set(&alarm.place, at, value, 0)
}

// Clear unsets an alarm.
func (a *Alarms[T]) Clear(alarm *Alarm) { a.agenda.remove(&alarm.place) }

// Ring unsets the earliest alarm and returns its value, if its time has come.
func (a *Alarms[T]) Ring(now time.Duration) (value T, ok bool) {
	first := a.agenda.first
	if a.agenda.count == 0 || first.key > now {
		return value, false
	}
	a.agenda.remove(first.place)
	return first.value, true
}

// Upcoming returns the value of the alarm that is likely to ring after so many others, or else the zero value.
func (a *Alarms[T]) Upcoming(after int) (value T) {
	if l := &a.agenda.lanes[0]; l.front+after < len(l.members) {
		return l.members[l.front+after].value
	}
	return value
}

// Next returns when the earliest alarm rings, or latest if that is sooner.
func (a *Alarms[T]) Next(latest time.Duration) time.Duration {
	if a.agenda.count == 0 {
		return latest
	}
	return min(a.agenda.first.key, latest)
}
