/** The first index holds an insert between its look for the key and its entries in the other indexes. */
export const gated = `CREATE FUNCTION gate(n int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS
    $$ BEGIN PERFORM pg_advisory_xact_lock_shared(7); RETURN n; END $$;
  CREATE TABLE tag (id int NOT NULL, n int);
  CREATE INDEX ON tag (gate(n));
  ALTER TABLE tag ADD PRIMARY KEY (id)`;
