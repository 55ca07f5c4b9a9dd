-- A billing run stamps the visits of chain 1 in twelve days about today: some 20,000 rows in one commit.
\set n random(1, 1000000000)
UPDATE visit SET billed_in = :n, fee = fee + 0.01
WHERE id = ANY (ARRAY(SELECT v.id FROM visit v JOIN clinic c ON c.id = v.clinic_id
                      WHERE c.chain_id = key_of('chain', 1) AND v.starts_at >= midnight(18) AND v.starts_at < midnight(30)
                      LIMIT 20000 FOR UPDATE OF v SKIP LOCKED));
