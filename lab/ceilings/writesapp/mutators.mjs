export const mutators = {
  async save(tx, { table, row }) {
    await (row.id ? tx.update(table, row) : tx.insert(table, row));
  },
};
