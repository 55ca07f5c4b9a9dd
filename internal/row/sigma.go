package row

import (
	"bytes"
	"slices"
	"strconv"
	"strings"
	"sync"
	"unicode"
	"unicode/utf8"
)

// Letters says of each character how it bears on the small form of a Σ beside it: it is passed over, as a mark is, or it
// is a cased letter, or it is neither. Each version of Unicode has other answers.
//
// It spells a set of numbers: each character that is passed over, and casedFrom plus each other one that is cased. The
// text lists the edges at which the set begins and ends, each in base 36 as its distance from the one before.
type Letters string

const casedFrom = unicode.MaxRune + 1

// LettersUnlikeUsual returns in what a database differs from UsualLetters. Each list has the first character of a range,
// the one after its last, and so on. NUL, which is in no text, is cased if a text that starts with characters which are
// passed over is taken to have a cased letter before them.
func LettersUnlikeUsual(passed, cased []rune) Letters {
	all := append(UsualLetters.edges(), passed...)
	for _, edge := range cased {
		all = append(all, casedFrom+edge)
	}
	slices.Sort(all)
	var distances []string
	for i, last := 0, rune(0); i < len(all); i++ {
		if i+1 < len(all) && all[i] == all[i+1] {
			i++
		} else {
			distances, last = append(distances, strconv.FormatInt(int64(all[i]-last), 36)), all[i]
		}
	}
	return Letters(strings.Join(distances, ","))
}

func (l Letters) edges() (edges []rune) {
	var edge int64
	for text := range strings.SplitSeq(string(l), ",") {
		if distance, err := strconv.ParseInt(text, 36, 32); err == nil {
			edge += distance
			edges = append(edges, rune(edge))
		}
	}
	return edges
}

// letterSet is sorted edges. An edge that comes twice cancels itself.
type letterSet []rune

var letterSets sync.Map // by their difference from UsualLetters, of which a Postgres has two at most

func usualLettersBut(difference Letters) letterSet {
	set, known := letterSets.Load(difference)
	if !known {
		edges := append(UsualLetters.edges(), difference.edges()...)
		slices.Sort(edges)
		set, _ = letterSets.LoadOrStore(difference, letterSet(edges))
	}
	return set.(letterSet)
}

func (s letterSet) has(n rune) bool {
	crossed, _ := slices.BinarySearch(s, n+1)
	return crossed%2 == 1
}

// smallSigma is final if a cased letter comes before it and none after.
func (s letterSet) smallSigma(before, after []byte) rune {
	previous, size := utf8.DecodeLastRune(bytes.TrimRightFunc(before, s.has))
	if size == 0 && len(before) > 0 {
		previous = 0
	}
	next, _ := utf8.DecodeRune(bytes.TrimLeftFunc(after, s.has))
	if s.has(casedFrom+previous) && !s.has(casedFrom+next) {
		return 'ς'
	}
	return 'σ'
}

// hasFinalSigma reports whether lowercasing values of the type takes Letters.
func (t *Type) hasFinalSigma() bool {
	return strings.HasPrefix(string(t.IgnoringCase()), string(FoldFull)) || t.Elem != nil && t.Elem.hasFinalSigma()
}

// UsualLetters has the properties Case_Ignorable and Cased of Unicode 15. Stored Folds build on it, so it never changes.
const UsualLetters Letters = "" +
	"13,1,6,1,b,1,z,1,1,1,1z,1,4,1,1,1,4,1,2,2,dz,5c,4,2,4,1,9,2,1,1,6z,7,5r,1,5,1,1d,19,1,1,1,2,1,2,1,1,18,1,b,6,a" +
	",b,1,1,z,1,a,l,g,1,2t,8,1,a,1,4,x,1,1,1,u,r,2j,b,1m,b,4,1,2,1,o,o,17,3,18,1,7,2,6,8,15,1m,1j,1,1,1,4,8,4,1,3,7" +
	",a,2,d,1,f,1,1m,1,4,4,8,1,k,2,q,1,2,2,1l,1,4,2,4,2,2,3,3,1,u,2,3,1,b,2,1l,1,4,5,1,2,4,1,k,2,m,6,1,1,1m,1,2,1,1" +
	",4,8,1,7,2,b,2,u,1,1p,1,c,1,1e,1,3,1,1j,1,1,3,5,3,1,4,7,2,b,2,t,1,1m,1,2,1,6,1,5,2,k,2,s,2,1l,2,4,4,8,1,k,2,t," +
	"1,20,1,7,3,1,1,2i,1,2,7,b,9,2q,1,2,9,9,1,1,7,21,2,r,1,1,1,1,1,1j,e,1,5,1,2,5,b,1,10,9,1,2u,4,1,6,1,2,2,2,p,2,4" +
	",3,g,4,d,1,2,2,6,1,f,1,2m,1,gw,3,qa,3,t,2,u,2,u,2,1s,2,1,7,8,1,2,b,3,1,5,1,19,5,1f,1,1t,2,y,1,3a,3,4,2,9,1,6,3" +
	",63,2,2,1,1m,1,1,7,1,1,1,1,2,8,6,a,2,1,13,1,8,v,1d,4,1c,1,1,5,1,1,5,1,14,9,c,2,w,4,2,2,1,3,1k,1,1,2,3,1,1,3,1m" +
	",8,2,2,1s,6,2a,3,1,d,1,7,4,1,6,1,3,2,1e,1r,d,1,y,2t,cd,1,1,3,b,3,d,3,d,3,d,2,c,5,8,2,a,1,2,1,2,5,1d,5,1,a,1,1," +
	"d,1,g,d,1f,x,2a3,2,35,3,3h,1,f,1,2o,w,1b,1,d1,1,10,4,3,5,5,1,2l,6,2l,3,lxy,1,yq,6,7i,1,2q,4,1,a,1,1,s,4,28,2,e" +
	",y,26,1,n,3,2v,3,3,2,8,1,3,1,4,1,p,2,5,1,47,2,q,i,d,1,12,8,p,b,1a,3,1c,1,2,4,2,2,h,1,l,2,1u,6,2,2,2,2,c,1,8,1," +
	"z,1,b,1,1f,1,1,3,2,2,5,2,1,1,r,1,e,2,5,2,1,1,2s,5,9,3,3d,1,2,1,4,1,fn4,1,43,h,fx,g,3,1,c,g,y,1,2,1,4p,1,7,1,6," +
	"1,b,1,z,1,1,1,1b,1,19,2,1v,1,l,3,e9,1,6a,1,45,5,sl,6,1,16,1,9,g6,3,1,2,5,4,14,3,4,1,4l,2,fx,4,ar,2,28,3,1y,b,1" +
	"d,4,3f,1,1i,f,15,1,2,2,a,3,1d,4,2,2,2,1,4,1,a,1,1e,3,10,5,1,8,1q,1,c,2,1g,9,a,4,2,1,2n,3,2,1,1,2,6,1,2,1,4d,1," +
	"3,8,l,2,1l,2,3,1,11,7,3,5,5f,8,2,3,1,1,n,1,2c,6,1,1,4,2,1,2,6m,4,6,2,1,2,r,2,2d,8,2,1,1,2,2y,1,1,1,2,6,1,1,2t," +
	"3,2,4,1,5,77,9,1,2,74,2,1,1,4,1,40,4,2,2,4,1,w,a,14,6,2,4,8,1,9,6,2,3,1a,d,1,2,ba,7,1,6,1,1,2a,m,2,7,1,2,1,2,3" +
	"e,6,3,1,1,2,1,7,1,1,20,2,3,1,1,1,9n,2,b,2,1g,5,5,1,1,1,44t,h,6,f,asa,5,1n,7,9,4,sr,1,1r,h,1s,2,1,2,cnf,4,1,7,1" +
	",2,2hq,2,1,4,3mk,1a,2,n,f4,3,9,g,2,7,u,4,44,3,1iz,1j,4,1e,8,1,e,1,m,5,1,f,11s,7,1,h,2,7,1,2,1,5,5,1q,x,1,4g,e," +
	"a8,1,1p,4,e3,5,rk,7,31,8,23z,5,gx6p,1,u,2o,3k,6o,47dd,q,6,q,1b,1,a,1,4,1,5,n,1,v,1,5f,1,4,4,5s,1,r,5c,4,2,2,3," +
	"3,1,1,6,1,1,3,1,1,1,k,1,2b,1,3v,8,4m,1,12,9,15,26v,12,1,1,5,1,2,17,2,3,io,2e,2,6,1oi,9,7,17,2,3,1s,18,1r,d,1,y" +
	",2t,7q,2,6,2,12,2,6,2,8,1,1,1,1,1,1,1,v,2,1h,1,7,1,1,3,3,1,7,3,4,2,6,4,d,5,3,1,7,79,1,4,1,2,a,1,1,3,5,6,1,1,1," +
	"1,1,1,4,1,6,4,1,2,4,5,5,4,1,h,w,3,2,mp,1g,1ee,3g,2,2v,6,4,3,2,c,12,1,1,5,1,nwy,1a,i,s,3q,26,1,n,3,4,1,1n,5,2,1" +
	",1,1,5,r,2,3,1,mt,17,5,9,7,28,fnk,7,c,5,sp,q,6,q,x1,28,2o,10,4,10,38,b,1,f,1,7,1,2,1,b,1,f,1,7,1,2,1c3,1f,d,1f" +
	",2b1,1s,gv4,1s,k1s,2d,1,1z,1,2,2,1,2,2,2,4,1,c,1,1,1,7,1,1t,1,4,2,8,1,7,1,s,1,4,1,5,1,1,3,7,1,9g,2,p,1,p,1,v,1" +
	",p,1,v,1,p,1,v,1,p,1,v,1,p,1,8,1f8,a,1,k,6,6,1xx,1w,1kc,q,6,q,6,q"
