package deploy

import "fmt"

// Missing returns what the deployment lacks of the checklist in docs/deploy.md, and what that would cost.
// Most of it is built into an app, so it cannot be added for phones that already have one.
func (f *Folder) Missing() ([]string, error) {
	recovery, err := ReadRecovery(f.Dir)
	if err != nil {
		return nil, err
	}
	c, missing := f.config.Load(), []string{}
	require := func(present bool, format string, args ...any) {
		if !present {
			missing = append(missing, fmt.Sprintf(format, args...))
		}
	}
	require(c.Archive != "", "An archive URL. Without one, an app cannot follow a retirement or a recovery.")
	require(len(recovery.Keys) > 0, `Recovery keys. Without them, only a new release can take an app off a dead log. See "keyferry notice trust".`)
	require(c.Layout.Registrar != nil, "A registrar. Without one, no phone can say that it has finished with a log.")
	require(len(c.Accounts.Keys.Keys) > 0 || c.Accounts.KeysURL != "", "The account service's token keys. Without them, only the operator's tokens are accepted.")
	for _, log := range c.Layout.Logs {
		require(len(log.Witnesses) > 0 || len(log.Sequencers) == 0, "A witness for the %s log. Without one, nothing can tell that it was restored from a backup.", log.Name)
	}
	return missing, nil
}
