#pragma once

#include "schema/date_order.h"
