-- A salesperson sends or confirms their latest open quotation.
\set n random(1, 1000000000)
UPDATE sale
SET state = CASE state WHEN 'draft' THEN 'sent' ELSE 'confirmed' END, invoice_status = CASE state WHEN 'draft' THEN 'none' ELSE 'due' END,
    ordered_at = CASE state WHEN 'draft' THEN ordered_at ELSE now() END, written_at = now()
WHERE state IN ('draft', 'sent')
  AND id = (SELECT max(id + 0) FROM sale WHERE user_id = 1 + :n % staff() AND state IN ('draft', 'sent'));
