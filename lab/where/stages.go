package where

import (
	"math"
	"regexp"
	"strconv"
	"strings"

	"github.com/levada-sync/levada/lab/measure"
	"github.com/levada-sync/levada/lab/observe"
)

// Stage is one step on the way of a commit or a client, as all nodes timed it. The percentiles are the upper ends of the
// nodes' buckets, and -1 beyond the last.
type Stage struct {
	Name   string  `json:"name"`
	Count  float64 `json:"count"`
	MeanMS float64 `json:"mean_ms"`
	P50MS  float64 `json:"p50_ms"`
	P99MS  float64 `json:"p99_ms"`
}

var bucketName = regexp.MustCompile(`^took_(.+)_to_(\d+)ms$`)

func stages(readings []observe.NodeStats, wanted func(measure.Second) bool) (all []Stage) {
	risen, buckets := rises(readings, wanted), map[string]map[float64]float64{}
	for counter, n := range risen {
		if match := bucketName.FindStringSubmatch(counter); match != nil {
			if buckets[match[1]] == nil {
				buckets[match[1]] = map[float64]float64{}
			}
			end, _ := strconv.ParseFloat(match[2], 64)
			buckets[match[1]][end] = n
		}
	}
	for _, counter := range sortedKeys(risen) {
		if prefix, ok := strings.CutSuffix(counter, "_count"); ok {
			name, count := strings.TrimPrefix(prefix, "took_"), risen[counter]
			all = append(all, Stage{
				Name: name, Count: count, MeanMS: round(risen[prefix+"_us"] / 1000 / count),
				P50MS: bucketOf(buckets[name], 0.5*count), P99MS: bucketOf(buckets[name], 0.99*count),
			})
		}
	}
	return all
}

// rises adds up by how much the nodes' histograms rose. A counter that falls has begun again.
func rises(readings []observe.NodeStats, wanted func(measure.Second) bool) map[string]float64 {
	risen, before := map[string]float64{}, map[int]map[string]float64{}
	for _, now := range readings {
		if had := before[now.Node]; had != nil && wanted(middle(now.Time)) {
			for counter, value := range now.Counters {
				if strings.HasPrefix(counter, "took_") && value > had[counter] {
					risen[counter] += value - had[counter]
				}
			}
		}
		before[now.Node] = now.Counters
	}
	return risen
}

func bucketOf(buckets map[float64]float64, rank float64) float64 {
	seen := 0.0
	for _, end := range sortedKeys(buckets) {
		if seen += buckets[end]; seen >= math.Ceil(rank) {
			return end
		}
	}
	return -1
}
