package measure

import (
	"fmt"
	"math"
	"time"
)

// dailyVersions is how many versions an account gains in a day, at 3,000 updates a second over 40 million accounts.
const dailyVersions = 3000.0 * 86_400 / 40e6

// Versions counts the versions of their own accounts that monitoring devices had missed.
type Versions struct {
	Sum uint64
	// Each counts the devices, with a microsecond standing for each version.
	Each Histogram
}

func (v *Versions) add(missed int) {
	v.Sum += uint64(missed)
	v.Each.Add(time.Duration(missed) * time.Microsecond)
}

func (v *Versions) merge(other Versions) {
	v.Sum += other.Sum
	v.Each.Merge(other.Each)
}

// VersionsReport describes the devices that finished monitoring. Customer is the mean that real daily devices would have.
type VersionsReport struct {
	Mean     float64 `json:"mean"`
	P50      float64 `json:"p50"`
	P99      float64 `json:"p99"`
	Max      float64 `json:"max"`
	Customer float64 `json:"customer_mean"`
}

func (v *Versions) report() VersionsReport {
	quantile := func(q float64) float64 { return math.Round(1000 * v.Each.Millis(q)) }
	return VersionsReport{ratio(float64(v.Sum), float64(v.Each.Count())), quantile(0.5), quantile(0.99), quantile(1), dailyVersions}
}

func (v VersionsReport) String() string {
	return fmt.Sprintf("they had missed %.2f versions each (p50 %.0f, p99 %.0f, most %.0f); the full-size load implies %.2f a day", v.Mean, v.P50, v.P99, v.Max, v.Customer)
}
