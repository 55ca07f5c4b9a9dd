-- The giant tenant's deadline job goes through one team: about 2,000 wide rows in one transaction.
\set n random(0, 999999999)
UPDATE ticket SET breached = NOT breached
WHERE id = ANY (ARRAY(SELECT id FROM ticket WHERE team_id = team_of(1 + :n % (agents() / 4)) AND status < 'solved'
                      LIMIT 2000 FOR UPDATE SKIP LOCKED));
