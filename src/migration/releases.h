// The module `migration` holds everything that knows the formats and rules of the releases 0.1.0, 0.1.1,
// 0.1.2 and 0.2.0. It lies above the serving modules, which reach it only through functions that a role's
// wiring passes in.
#pragma once
