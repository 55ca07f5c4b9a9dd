-- A customer pays all of an invoice, or half of what is left.
\set n random(1, 1000000000)
UPDATE invoice
SET payment_state = CASE WHEN :n % 4 = 0 THEN 'partial' ELSE 'paid' END, residual = CASE WHEN :n % 4 = 0 THEN round(residual / 2, 2) ELSE 0 END
WHERE id = (SELECT min(id) FROM invoice WHERE id >= recent(sales(), 0.2 + 0.8 * draw(:n, 70)) AND state = 'posted' AND payment_state <> 'paid');
