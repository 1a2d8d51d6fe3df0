-- Revisions follow the clock, so a change after a restore outranks those that the restore lost, and restored keys do not.
CREATE FUNCTION microseconds() RETURNS bigint LANGUAGE sql AS 'SELECT (extract(epoch FROM clock_timestamp()) * 1000000)::bigint';

-- A deleted or renamed account keeps its row, with no keys, so that the revision of its name never starts again.
CREATE TABLE accounts (
  label    text PRIMARY KEY,
  keys     bytea,
  revision bigint NOT NULL DEFAULT microseconds()
);

-- Each row says that an account has changed. The relay publishes the account as it is by then.
CREATE TABLE outbox (
  id       uuid PRIMARY KEY DEFAULT gen_random_uuid(), -- a counter could repeat after a failover
  label    text NOT NULL REFERENCES accounts,
  base     bigint, -- the revision of the keys that the change replaced, if any; this database made none between the two
                   -- the step after a recovery, which changes no keys, makes it equal to `made`
  made     bigint, -- the revision that the change made
  resets   boolean NOT NULL DEFAULT false, -- the change came from reset_keys
  added    timestamptz NOT NULL DEFAULT clock_timestamp(),
  due      timestamptz NOT NULL DEFAULT clock_timestamp(), -- its place in the queue
  attempts bigint NOT NULL DEFAULT 0,
  replaces text, -- the version that a conflict has named
  error    text  -- why the directory will never take the account as it was
);
CREATE INDEX ON outbox (due) WHERE error IS NULL;
CREATE INDEX ON outbox (label);

-- The outbox's rows that set an account's keys since the database last may have lost commits. PostgreSQL empties an
-- unlogged table after a crash, and leaves its rows out of standbys and base backups.
CREATE UNLOGGED TABLE fresh (
  id      uuid PRIMARY KEY REFERENCES outbox ON DELETE CASCADE,
  label   text NOT NULL,
  started timestamptz NOT NULL DEFAULT pg_postmaster_start_time() -- since a copy of a stopped server does have the rows
);
CREATE INDEX ON fresh (label);

CREATE FUNCTION keep_name() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  RAISE 'a name must keep its row: set its keys to NULL, erase its label in the directory, and insert any new name';
END $$;

CREATE FUNCTION raise_revision() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  NEW.revision := greatest(OLD.revision + 1, microseconds());
  RETURN NEW;
END $$;

-- A session keeps the plan that it made while the outbox was empty, and would scan all of that for each row of a bulk change.
CREATE FUNCTION note_change() RETURNS trigger LANGUAGE plpgsql SET enable_seqscan = off AS $$
BEGIN
  WITH noted AS (
    INSERT INTO outbox (label, base, made) VALUES (NEW.label, CASE WHEN OLD.keys IS NOT NULL THEN OLD.revision END, NEW.revision)
    RETURNING id, label
  ) INSERT INTO fresh TABLE noted;
  RETURN NULL;
END $$;

CREATE TRIGGER refuse_rename BEFORE UPDATE ON accounts FOR EACH ROW WHEN (NEW.label <> OLD.label) EXECUTE FUNCTION keep_name();
CREATE TRIGGER refuse_deletion BEFORE DELETE OR TRUNCATE ON accounts EXECUTE FUNCTION keep_name();
CREATE TRIGGER raise_revision BEFORE UPDATE OF keys ON accounts FOR EACH ROW EXECUTE FUNCTION raise_revision();
CREATE TRIGGER note_change AFTER INSERT OR UPDATE OF keys ON accounts FOR EACH ROW EXECUTE FUNCTION note_change();

-- Gives an account keys that owe nothing to its earlier ones, as after a theft. They replace whatever a phone has written to the
-- label, and end the account's errors. Any other change waits for the operator if it meets a phone's write, which may be a revocation.
CREATE FUNCTION reset_keys(account text, new_keys bytea) RETURNS void LANGUAGE sql AS $$
  INSERT INTO accounts (label, keys) VALUES (account, new_keys) ON CONFLICT (label) DO UPDATE SET keys = new_keys;
  UPDATE outbox SET base = NULL, error = NULL, resets = resets OR made IS NOT DISTINCT FROM revision
  FROM accounts WHERE accounts.label = account AND outbox.label = account;
$$;

-- One line of JSON for each account, as `keyferry diff` and `keyferry publish` read it.
CREATE VIEW dump AS
SELECT json_build_object('label', label, 'value_hex', encode(keys, 'hex'), 'revision', revision::text, 'dumped_at', now())::text AS line
FROM accounts WHERE keys IS NOT NULL;
