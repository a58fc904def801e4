#!/usr/bin/env python3
"""Print invented contract passages as JSON Lines, for the demo and the tests."""

import argparse
import itertools
import json
import random
import re
from collections.abc import Iterator

# In a template, {name} is a value of the contract, and [a|b] is a random choice.
CLAUSE_TEMPLATES = {
    "termination for convenience": [
        "[Either party|{buyer}|{seller}] may terminate this Agreement for convenience, [without cause|at any "
        "time|for any reason], on {days} days' [prior |]written notice.",
        "On termination for convenience, {buyer} pays for the {goods} [delivered|accepted] until that date.",
    ],
    "termination for cause": [
        "If {seller} [materially breaches|fails to perform] this Agreement and does not cure the breach "
        "within {days} days, {buyer} may terminate it [immediately|by written notice].",
        "[Insolvency|Bankruptcy|The appointment of a receiver] is an event of default.",
    ],
    "limitation of liability": [
        "The [total|aggregate] liability of {seller} is limited to [{amount}|the fees paid in {months} months].",
        "Neither party is liable for [indirect|consequential|punitive] damages or lost [profits|data|revenue].",
    ],
    "indemnification": [
        "{seller} shall [indemnify|defend and indemnify|hold harmless] {buyer} against third-party claims that "
        "the {goods} [infringe a patent|cause personal injury|misappropriate a trade secret].",
        "The indemnified party gives [prompt|written] notice of a claim and [cooperates in|may join] the defense.",
    ],
    "confidentiality": [
        "{buyer} shall keep [pricing|technical information|customer lists|source code] confidential for "
        "{months} months, and disclose it only to [employees|advisers|affiliates] who need to know it.",
        "Information that is [public|independently developed|required by a court] is not confidential.",
    ],
    "governing law": [
        "This Agreement is governed by the laws of {place}, [excluding its conflict rules|as they stand].",
        "Disputes go to [binding arbitration|the courts|mediation and then the courts] in {place}.",
    ],
    "payment": [
        "{buyer} shall pay each invoice for the {goods} within {days} days, by [wire transfer|cheque].",
        "Late amounts bear interest of {percent} percent a year, and prices exclude [taxes|freight|duties].",
    ],
    "audit rights": [
        "{buyer} may [audit|inspect] the books and records of {seller} once every {months} months.",
        "If an audit finds an error above {percent} percent, {seller} [refunds it|bears the cost of the audit].",
    ],
    "assignment": [
        "{seller} may not [assign|transfer|subcontract] this Agreement without the consent of {buyer}.",
        "A [merger|change of control|sale of substantially all assets] counts as an assignment.",
    ],
    "force majeure": [
        "{seller} is excused from delays caused by [war|flood|earthquake|epidemic|strike] or other events "
        "beyond its reasonable control.",
        "If the force majeure lasts more than {days} days, {buyer} may [cancel open orders|buy elsewhere].",
    ],
    "warranty": [
        "{seller} warrants that the {goods} [meet the specification|are free of defects] for {months} months.",
        "The sole remedy is [repair|replacement|a refund], and implied warranties are disclaimed.",
    ],
    "license grant": [
        "{seller} grants {buyer} [an exclusive|a non-exclusive|a perpetual] license to [use|resell|modify] the "
        "{goods} in {place}.",
        "{buyer} pays a royalty of {percent} percent of net sales, and may [not |]grant sublicenses.",
    ],
    "insurance": [
        "{seller} shall maintain [product liability|cyber|professional] insurance of at least {amount}.",
        "The policy names {buyer} as an additional insured, with {days} days' notice of cancellation.",
    ],
    "non-compete": [
        "For {months} months, {seller} shall not [sell competing {goods}|solicit employees of {buyer}] in {place}.",
        "A breach entitles {buyer} to [an injunction|liquidated damages of {amount}].",
    ],
    "renewal": [
        "The term is {months} months, and renews automatically unless [either party|{buyer}] objects {days} "
        "days before it expires.",
        "Fees rise by at most {percent} percent at each renewal.",
    ],
}
CONTRACT_TYPES = ["supply", "license", "services", "distribution", "consulting"]
GOODS = [
    "turbines",
    "software modules",
    "reagents",
    "sensors",
    "textiles",
    "data feeds",
    "vaccines",
    "cables",
]
PLACES = ["Delaware", "New York", "England", "Ontario", "Singapore", "Zürich", "São Paulo", "Québec"]
SYLLABLES = ["bel", "cor", "dra", "fen", "gal", "hol", "kin", "lum", "mar", "nor", "pex", "ros", "tav", "vel"]
COMPANY_SUFFIXES = ["Inc.", "LLC", "Ltd", "GmbH", "S.A."]


def generate_company_name(generator: random.Random) -> str:
    return f"{''.join(generator.sample(SYLLABLES, 3)).title()} {generator.choice(COMPANY_SUFFIXES)}"


def fill_template(template: str, contract_values: dict[str, str], generator: random.Random) -> str:
    def choose_alternative(match: re.Match[str]) -> str:
        alternatives: list[str] = match[1].split("|")
        return generator.choice(alternatives)

    text = re.sub(r"\[(.*?)\]", choose_alternative, template)
    return text.format(
        **contract_values,
        days=generator.choice([10, 15, 30, 45, 60, 90, 180]),
        months=generator.choice([6, 12, 18, 24, 36, 60]),
        percent=generator.randint(2, 15),
        amount=f"${generator.randint(1, 200) * 25_000:,}",
    )


def generate_contract(name: str, generator: random.Random) -> Iterator[dict[str, object]]:
    contract_values = {
        "buyer": generate_company_name(generator),
        "seller": generate_company_name(generator),
        "goods": generator.choice(GOODS),
        "place": generator.choice(PLACES),
    }
    metadata = {
        "contract": name,
        "contract_type": generator.choice(CONTRACT_TYPES),
        "signed": f"{generator.randint(2010, 2026)}-{generator.randint(1, 12):02}-{generator.randint(1, 28):02}",
    }
    for section, heading in enumerate(generator.sample(list(CLAUSE_TEMPLATES), 10), start=1):
        body = fill_template(" ".join(CLAUSE_TEMPLATES[heading]), contract_values, generator)
        yield {"id": f"{name}-{section:02}", "text": f"{heading.capitalize()}. {body}", "metadata": metadata}


def generate_passages(count: int, seed: int) -> Iterator[dict[str, object]]:
    """Yield `count` passages with distinct IDs. The same seed gives the same passages."""
    generator = random.Random(seed)
    contracts = (generate_contract(f"contract-{number:05}", generator) for number in itertools.count())
    return itertools.islice(itertools.chain.from_iterable(contracts), count)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--count", type=int, default=10_000, help="number of passages")
    parser.add_argument("--seed", type=int, default=1)
    arguments = parser.parse_args()
    for passage in generate_passages(arguments.count, arguments.seed):
        print(json.dumps(passage))


if __name__ == "__main__":
    main()
