-- Integrations fill in a ticket's fields, leaving its long description alone, and score its customer.
\set n random(0, 999999999)
WITH enriched AS (
  UPDATE ticket SET "customFields" = "customFields" || jsonb_build_object('score', :n % 100),
                    at_stake = 5000 * chance(:n, 70) ^ 3
  WHERE id = (SELECT busy_ticket(holder(:n))) RETURNING tenant, customer_email
)
UPDATE customer SET sentiment = 2 * chance(:n, 71) - 1 WHERE (tenant, email) = (TABLE enriched);
