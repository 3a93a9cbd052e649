"""The prompts of model_drafts.py. No constant of the drafter was chosen on them."""

CHAT_PROMPTS = [
    "Why does bread go stale faster in the fridge than on the counter?",
    "I start a new job on Monday and I am nervous. What should I do in my first week?",
    "Write a short story about a lighthouse keeper who finds a message in a bottle.",
    "Explain the difference between a process and a thread to a beginner.",
    "Plan a three-day trip to Lisbon for someone who likes food and old buildings.",
    "What were the main causes of the fall of the Western Roman Empire?",
]

_EDITS = {
    "Rename the class to Inventory and add type annotations.": """
class Store:
    def __init__(self):
        self.items = {}

    def add(self, name, quantity):
        if quantity <= 0:
            raise ValueError("quantity must be positive")
        self.items[name] = self.items.get(name, 0) + quantity

    def remove(self, name, quantity):
        if self.items.get(name, 0) < quantity:
            raise KeyError(name)
        self.items[name] -= quantity
        if not self.items[name]:
            del self.items[name]

    def total(self):
        return sum(self.items.values())
""",
    "Replace var with const or let, and use async and await instead of then.": """
function loadUsers(url, onError) {
  var users = [];
  return fetch(url).then(function (response) {
    return response.json();
  }).then(function (rows) {
    for (var i = 0; i < rows.length; i++) {
      var row = rows[i];
      if (row.active) {
        users.push({ id: row.id, name: row.first + " " + row.last });
      }
    }
    return users;
  }).catch(onError);
}
""",
    "Fix the bug that skips the last row, and add a docstring.": """
import csv

def summarize_sales(path, region):
    with open(path, newline="") as file:
        rows = list(csv.DictReader(file))
    totals = {}
    for index in range(len(rows) - 1):
        row = rows[index]
        if row["region"] != region:
            continue
        amount = float(row["price"]) * int(row["count"])
        totals[row["product"]] = totals.get(row["product"], 0.0) + amount
    best = max(totals, key=totals.get)
    return {"best": best, "total": sum(totals.values())}
""",
    "Check the result of each malloc and return NULL if it fails.": """
struct matrix *create_matrix(int rows, int columns) {
    struct matrix *m = malloc(sizeof(struct matrix));
    m->rows = rows;
    m->columns = columns;
    m->values = malloc(rows * sizeof(double *));
    for (int i = 0; i < rows; i++) {
        m->values[i] = malloc(columns * sizeof(double));
        for (int j = 0; j < columns; j++) {
            m->values[i][j] = i == j ? 1.0 : 0.0;
        }
    }
    return m;
}
""",
}
EDIT_PROMPTS = [f"{request} Return the whole code.\n\n```{code}```" for request, code in _EDITS.items()]
