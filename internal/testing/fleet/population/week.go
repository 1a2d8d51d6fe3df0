package population

import "math"

// A grown directory's past ends with a busy week, in which a full-size one saves 3,000 updates a second. Those choose
// accounts as a drill's do, by a Zipf law, so the accounts that are looked up most also have the longest ladders.
const (
	weekSeconds = 7 * 24 * 60 * 60
	// weekMean is how many versions an account gains on average, and weekMost the most, which is one a minute.
	weekMean = 3000.0 * weekSeconds / fullAccounts
	weekMost = weekSeconds / 60
	// weekPower is one less the exponent of the law.
	weekPower = 0.1
)

// busiestShare is the share of accounts that gain weekMost versions. It is the one that gives the mean.
var busiestShare = func() float64 {
	share := weekMean / weekMost
	for range 32 {
		share *= weekMean / gainedBelow(1, share)
	}
	return share
}()

// gainedBelow returns the versions that the first accounts gain together, divided by the number of all accounts.
// Both those accounts and the busiest are given as a share of all.
func gainedBelow(share, busiest float64) float64 {
	if share <= busiest {
		return weekMost * share
	}
	return weekMost * busiest * (1 + (math.Pow(share/busiest, weekPower)-1)/weekPower)
}

// weekVersions returns how many versions an account gains in the busy week.
func (p Population) weekVersions(a Account) int {
	if !p.Grown || a >= p.Accounts {
		return 0
	}
	accounts := float64(p.Accounts)
	below := func(a Account) int { return int(math.Round(accounts * gainedBelow(float64(a)/accounts, busiestShare))) }
	return below(a+1) - below(a)
}
