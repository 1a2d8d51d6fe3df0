-- A deleted account keeps its row, with no keys, so that its revision never starts again.
CREATE TABLE accounts (
  label    text PRIMARY KEY,
  keys     bytea,
  revision bigint NOT NULL DEFAULT 0
);

-- Each row says that an account has changed. The relay publishes the account as it is by then.
CREATE TABLE outbox (
  id       bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
  label    text NOT NULL REFERENCES accounts,
  replaces text, -- the version that a conflict has named
  error    text  -- why the directory will never take the account as it was
);

CREATE FUNCTION raise_revision() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  NEW.revision := OLD.revision + 1;
  RETURN NEW;
END $$;

CREATE FUNCTION note_change() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  INSERT INTO outbox (label) VALUES (NEW.label);
  RETURN NULL;
END $$;

CREATE TRIGGER raise_revision BEFORE UPDATE OF keys ON accounts FOR EACH ROW EXECUTE FUNCTION raise_revision();
CREATE TRIGGER note_change AFTER INSERT OR UPDATE ON accounts FOR EACH ROW EXECUTE FUNCTION note_change();

-- One line of JSON for each account, as `keyferry diff` and `keyferry publish` read it.
CREATE VIEW dump AS
SELECT json_build_object('label', label, 'value_hex', encode(keys, 'hex'), 'revision', revision::text)::text AS line
FROM accounts WHERE keys IS NOT NULL;
