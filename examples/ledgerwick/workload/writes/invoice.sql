-- Invoices an order, with the next number of its company's journal.
\set n random(1, 1000000000)
WITH billed AS (
  UPDATE sale SET invoice_status = 'invoiced', written_at = now()
  WHERE invoice_status = 'due' AND id = (SELECT max(id + 0) FROM sale WHERE user_id = 1 + :n % staff() AND invoice_status = 'due')
  RETURNING *
), numbered AS (
  UPDATE journal SET next_number = next_number + 1 WHERE id = (SELECT company_id FROM billed) RETURNING next_number
)
INSERT INTO invoice (company_id, sale_id, user_id, customer_id, name, state, payment_state, issued_on, due_on, total, residual)
SELECT company_id, id, user_id, customer_of(partner_id), 'INV/' || lpad(next_number::text, 7, '0'), 'posted', 'unpaid',
       current_date, current_date + 30, total, total
FROM billed, numbered;
